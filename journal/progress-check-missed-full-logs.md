# The simulator reported a stall that full logs excused

- **Found by** seed 202700 of `e4468c1`, and before that by [seed 99925](late-hand-over-to-a-slow-peer.md#the-other-stalls-of-that-campaign).
- **Trace.** Half of the bucket's requests failed or lost their reply. A log was over 80% full until 12.21 s, and the volume's waiting writes
  completed 7 ms later. It served writes from then on. The check's own host was waiting for the paused controller, until the deadline
  at 14.30 s. The check looked at the logs only then, and found room. The array had behaved correctly.
- **Fix.** The check samples the logs every 50 ms. A write has until the usual deadline, or until 4 s after the last sample with a full log: one
  request timeout of its host, and 1 s. The seed then passes on `e4468c1`.
- **Rejected.** Excusing a write if any sample shows a full log, which would hide a stall that outlasts the full logs.
- **Tests.** `BucketOutageCheckTest`: one schedule that the old check failed, and one such stall that must still be detected.
