# Full local disks stopped writes in an outage, with the log nearly empty

- **Found by** an independent model tester, in the fix of [drives that dropped the durable checkpoint](drives-drop-the-durable-checkpoint.md). No release had that fix.
- **Symptom.** A pool of 192 MiB at 51% live, with segments of 1.5 MiB, reached 106% stored 12 s into a bucket outage. Every write then waited for the bucket,
  with the logs 17% full. Release 0.6 stayed at 90%. At 69% and 80% live, a pool of twice the size reached 102% to 103%, where backpressure begins.
- **Cause.** Collection now frees no segment from before the outage, so the pool soon reaches the limit for flush. Two rules assumed that collection was only late:
  each shard still flushed a segment every 5 s, and the overflow that this caused throttled the writes.
- **Fix.** Both rules are off while only the bucket can free space: the shard has a local checkpoint, or the drives have lost the bucket and the pool exceeds 100%.
  The log then limits the writes, as in any outage.
- **Test.** `Flush.StopsWithoutDelayingWritesWhileAnOutageOverfillsThePool`.
- **Cost.** None outside an outage.
- **Not changed.** The passes at the start of an outage relocate segments that the drives must keep, and can overfill the local disks by a few percent of a small pool.
  Excluding those victims would leave garbage that starts a pass after every flush.
  If 3 drive processes then restart, the strips that only their memory held are lost, and reads of them wait for the bucket.
