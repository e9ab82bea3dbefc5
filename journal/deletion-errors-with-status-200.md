# An error of DeleteObjects with status 200 became one DELETE per key

**Found by** an independent model tester, from S3's documented behaviour. 14 throttled batches became 196 single requests.

**Cause.** Only the statuses 503 and 429 counted as throttling, and one failed key failed the whole batch.

**Fix.** `SlowDown` is throttling with any status. Only the keys that the response names are repeated; an error without a key of the request fails them all.

**Cost.** None. **Tests.** `DeletionBatcherTest.SlowDownWithStatus200IsThrottling` and `OnlyTheFailedKeysOfABatchAreRepeated`.
