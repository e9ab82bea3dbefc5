# A waiting read spun its worker, or missed a merge

- **Found by** an independent model tester (the loop). The race was a known issue.
- **Symptoms.** After 45 s in an outage, a waiting read took a whole CPU. Without a local checkpoint, a read of a segment that collection had released waited for the bucket.
- **Cause.** Only under a local checkpoint was a read restarted after a merge, with a timeout that doubled at each retry until it overflowed.
- **Fix.** That timeout is gone. While a strip read is late, it asks `CurrentRuns` every 200 ms whether its segment has been released, and only then restarts.
- **Test.** `ReadThatWaitsForTheObjectStoreEndsOnceItsSegmentIsReleased`.
- **Cost.** None for a read that is on time. A late one lists the shard's segments once per merge.
- **Rejected by reasoning.** Racing every read against the next merge costs each read a timer and two tasks, and restarts slow reads that are still valid.
