# A lock did not protect a deleted volume

- **Found by** a review of release 0.6 by a model.
- **Symptom.** A snapshot's part of an already deleted volume was purged although the snapshot was locked.
- **Cause.** Only the deletion checked locks.
- **Fix.** No purge takes a volume with a locked snapshot: not the command, the 24 hours, the 83% or the limit of 2,048. Writes to a full
  array do not wait for such a volume.
- **Follow-up.** Such a volume also counts against reservations, which had relied on its purge.
- **Cost.** While deleted volumes exist, each controller scans the snapshot table once per heartbeat.
- **Tests.** `EarlyPurgeTest.SkipsAVolumeWhoseSnapshotWasLockedAfterTheDeletion`, `VolumeDeletionTest.LimitSkipsAVolumeWithALockedSnapshot`,
  `DeletionServiceTest.DeletedVolumeOutlastsItsRecoveryPeriodUntilItsLockEnds`.
