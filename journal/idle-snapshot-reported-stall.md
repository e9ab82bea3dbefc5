# A snapshot of an idle volume reported a stall

- **Found by** an independent model tester.
- **Symptom.** `status` reported `stalled`, with unanswered log writes or full logs, during a snapshot of an idle shard.
- **Cause.** The marker counted as an open write, and did not restart the shard's progress time.
- **Fix.** A marker restarts that time if nothing else waits. Its commit does not, because markers would then hide writes that wait for
  space.
- **Cost.** None.
- **Tests.** `SnapshotServiceTest.SnapshotOfAnIdleVolumeReportsNoStall`.
