# Overwrites purged deleted volumes

- **Found by** an independent model tester.
- **Symptom.** At 79% fill, overwrites of 4.5% of the capacity purged a deleted volume. The manual promises 83%.
- **Cause.** From 78%, the leader counted unmerged bytes as growth, and a pass was due only at 1/16 of a shard.
- **Fix.** Only live bytes that a pass has counted cause a purge. While a deleted volume can be purged, a shard starts a pass once its
  unmerged bytes reach its share of the distance to 83%, with its own jitter, and at least 1% of the shard.
- **Cost.** More passes between 78% and 83% fill while deleted volumes exist, limited by the cooldown. Fast growth reaches 85% more often,
  where writes wait for the purge.
- **Tests.** `PurgePolicyTest`, `SpacePolicy.PassCountsWritesThatMayExceedThePurgeThreshold`,
  `DeletionServiceTest.GrowthPurgesOnlyTheOldestVolumeIfItsSnapshotHasEnoughData`.
