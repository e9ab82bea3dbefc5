# An early purge took a volume that it did not need

- **Found by** an independent model tester.
- **Symptom.** The oldest deleted volume had a quarter of the capacity in a snapshot, and the next one was purged with it.
- **Cause.** The selection counted only the head's blocks. By reading, the count that doubles on a full array could also exceed the need.
- **Fix.** `select_volumes_to_purge` counts snapshots too. The doubling applies only until the volumes that share no blocks suffice.
- **Cost.** None.
- **Tests.** `EarlyPurgeTest`, `DeletionServiceTest.GrowthPurgesOnlyTheOldestVolumeIfItsSnapshotHasEnoughData`.
