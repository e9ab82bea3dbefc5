# A failing bucket looked like an overload

**Found by** the simulator, in seed 95, whose bucket fails 20% of the requests and loses 10% of the replies. That seed shows the last row: its
logs were full for most of the stall, but writes still waited once they had room. The other rows were found by reading, and then shown by their tests.

**Symptom.** Writes waited for flush although the logs had room.

| Cause | Fix | Test |
|---|---|---|
| Flushes commit in order, but any finished flush of the worker counted as progress. | A shard that has committed none of its finished flushes for 2 s counts as stalled. | `WritesContinueWhileOneUploadKeepsFailing`; 2 seeds in 3 fail without the fix |
| Each gap in flush doubled the stall timeout, up to 8 s, unless most drives' probes failed. | A rise in the median of the drives' error counts resets it. | `WritesDoNotWaitForABucketThatFailsSomeRequests` |
| A growing backlog ended the catch-up. | It does not within 2 s of such a rise. | `CatchUpContinuesWhileTheBucketHasErrors` |

**Cost.** While the bucket fails requests, as when it limits their rate, an overload can use up log space before it is throttled.
