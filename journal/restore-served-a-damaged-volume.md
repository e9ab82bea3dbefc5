# A restore served a volume that a forced takeover had damaged

- **Found by** an independent model tester. The array refused reads of a clone whose blocks it had freed, but a restore and an export gave the
  data of its origin, and a hold became active.
- **Cause.** A manifest's checkpoints lacked `retained_heads`, and the restore read that field only if the checkpoint was later than the catalog.
- **Fix.** The marker copies the field. The bucket commands apply the owner's own rule, `ShardDatasets`, and count such a volume as missing data.
  The hold is `partial`.
- **Test.** `BucketSelectionTest.VolumeThatItsShardHasFreedCountsAsMissingData`.
- **Cost.** A manifest grows by about 4 bytes for each clone.

## Manifests of release 0.6

- **Cause.** They lack `retained_heads`.
- **Fix.** If the manifest's catalog has had a forced takeover, and none has followed, the shard's root copy and the newest catalog show the same damage.
- **Tests.** `DamagedBackupTest.RootCopyShows*` and `HoldOfThePreviousReleaseIsWhole*`.
- **No fix is possible** if the bucket has no root copy, as in a replica, or if the volume has since been purged or rolled back, or another takeover forced.
  Compare a clone whose blocks were freed with one that was never written: their manifests and block maps are equal, and only the first is damaged.
  `DamagedBackupTest.ExpectedFailureHoldOfThePreviousRelease*` shows it.
