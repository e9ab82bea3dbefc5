# A failing bucket looked like an overload

**Found by** the simulator, in seed 95, whose bucket fails 20% of the requests and loses 10% of the replies. That seed shows the last row: its
logs were full for most of the stall, but writes still waited once they had room. The first row was found by reading, and then shown by its test.

**Symptom.** Writes waited for flush although the logs had room.

| Cause | Fix | Test |
|---|---|---|
| Flushes commit in order, but any finished flush of the worker counted as progress. | A shard that has committed none of its finished flushes for 2 s counts as stalled. | `WritesContinueWhileOneUploadKeepsFailing`; 2 seeds in 3 fail without the fix |
| Flush has gaps of seconds, as in an overload, and every write waited through them. | After 5 heartbeats without a commit, a blocked shard borrows memory for one more record. | `WritesDoNotWaitForABucketThatFailsSomeRequests`, `BlockedShardAdmitsOneRecordEveryFiveHeartbeats` |

**Failed attempt.** A rise in the drives' error counts reset the stall timeout and prolonged the catch-up. An independent model tester of that
change showed that with 4% of 503s, one bulk writer kept the logs 85% to 94% full. It was undone, and the same script now peaks at 36%.

**Cost.** A blocked shard's backlog grows by up to 128 KiB/s. That is also all that its hosts get during a gap.
