# A stalled shard blocked every purge

- **Found by** an independent model tester.
- **Symptom.** After a purge on a stalled drive group, a purge on the other one freed nothing.
- **Cause.** One loop waited for all shards. Early purges also waited until no purged volume remained.
- **Fix.** Each shard drops its volumes in its own task, and one loop removes them from the catalog. An early purge subtracts the volumes
  that are still waiting.
- **Cost.** None.
- **Tests.** `DeletionServiceTest.StalledShardDelaysNoPurgeOfAnotherShard`, `EarlyPurgeTest.CountsAPurgedVolumeThatItsShardHasNotDropped`.
