# Reads stop in a bucket outage with every node up

- **Found by** an independent model tester of the core, once. Fixed with [local checkpoints](local-checkpoints.md).
- **Symptom.** After a period of hung bucket requests, the bucket was paused for 36 s. Some reads of one shard got no reply, while its
  other reads succeeded. Nothing was lost.
- **Cause.** That of [a bypassed strip](bypassed-strip-stops-reads.md), without a failed drive. A drive answers a write or deletion only after
  the bucket has, so one slow bucket request makes the controller bypass it. Nothing limits the number of bypassed drives, and a segment
  is committed once its 7 objects exist. With 3 bypassed drives, only 4 strips are on local disks until refill, which needs the bucket.
- **Evidence.** From 0.2 s after the pause, `status` showed the same 847.1 KiB to refill on 3 drives of one drive group. The first stalled
  read was sent 0.4 s later. The record does not name the segment, or the requests for which those drives were bypassed.
- **Wrong guess.** That collection had dropped the segment during the read, and that a takeover ended the stall. The takeover only closed
  the connections. New reads stalled on the next owner too, by then with two failed drives per drive group, until the bucket resumed.
  The code does allow the guessed race, as a read checks the map again only after its strip read fails. It has not been reproduced.
- **Rejected by reasoning, not built.** Bypassing at most 2 drives sends strips to a drive behind a slow link, where they delay its live
  sets; commit 00dd901 was reverted for that. It also does not help once a drive has been silent for 1 s. Delaying the commit until 5 drives
  have refilled is circular, as drives learn of a segment from the committed manifest.
- **Test.** `tests/reproductions/store/late_uploads_stop_reads_in_outage.py`, a non-strict expected failure, on a nearly empty array without
  overwrites. A read waited for over 15 s in 5 of 6 runs with 3 late drives, and in 0 of 3 with 2, on a busy machine.
