# `healthy` with a restore point of over 10 s

- **Found by** independent model testers: 11 to 19 s with a bucket that takes 0.5 to 1 s per request, and over 10 s with 200 ms and a hot
  spot that moves.
- **Causes.** `status` allowed `store.flush_age` plus 15 s. And each balancing move abandoned the marker of the whole array.
- **Fix.** The limit is 10 s, or `store.flush_age` plus 5 s if that is higher. A move between workers waits until its shard has no marker,
  both before and after its flush. No move between controllers starts during a publication.
- **Rejected.** Stopping the balancer above some age: an array that is overloaded because of its imbalance would never be balanced.
- **Cost.** A move waits for up to one publication, and none happens while a publication waits for the bucket. A marker that is ordered during
  the flush of a move between controllers is still abandoned, once. `degraded` is more frequent with a slow bucket, and after a takeover.
- **Tests.** `HealthTest.RestorePointOfOverTenSecondsIsNeverHealthy`, `BalanceTest.ShardKeepsIts*UntilTheRestorePointIsPublished`.
