# A mistyped capacity on all drives purged every deleted volume

- **Found by** a review of release 0.6 by a model.
- **Symptom.** With the same too small `drive.data_capacity` on every drive, the array counted as full, and purged.
- **Cause.** The guard compared the drives with each other.
- **Fix.** From feature version 2, the catalog records the capacity while deleted volumes exist. A lower one is accepted only if it requires
  no purge. Otherwise writes to the full array wait, and `status` names the cause.
- **Rejected.** A threshold on the stored fraction: write buffers overfill a small pool as much, and a value that is 30% too low stays below
  it.
- **Failed attempt.** Judging the lower capacity by the figure that a purge uses, a lower bound, accepted it after a restore onto
  smaller drives, while the maps were loading. The acceptance needs an upper bound.
- **Cost.** One catalog update after a deletion if no other deleted volume exists. Before finalization, only the comparison between drives
  applies.
- **Tests.** `DeletionServiceTest.LowerCapacityOfAllDrivesPurgesNoVolume`.

## Before finalization (open)

Take an array whose capacity was always small, and that lost power just after it filled, and one that restarts with a mistyped capacity. Release 0.6 stores no
capacity, so their catalogs are equal, and the first must purge or its writes wait. A fix needs the new field, which no array may store while it can go back
to 0.6. Keeping it in the leader's memory would cover no restart of the whole array, and would have to stall the first array.
`DeletionServiceTest.ExpectedFailureLowerCapacityPurgesNoVolumeBeforeFinalization` shows it.
