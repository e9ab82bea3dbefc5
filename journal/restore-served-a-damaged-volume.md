# A restore served a volume that a forced takeover had damaged

- **Found by** an independent model tester. The array refused reads of a clone whose blocks it had freed, but a restore and an export gave the
  data of its origin, and a hold became active.
- **Cause.** A manifest's checkpoints lacked `retained_heads`, and the restore read that field only if the checkpoint was later than the catalog.
- **Fix.** The marker copies the field. The bucket commands apply the owner's own rule, `ShardDatasets`, and count such a volume as missing data.
  The hold is `partial`.
- **Test.** `BucketSelectionTest.VolumeThatItsShardHasFreedCountsAsMissingData`.
- **Cost.** A manifest grows by about 4 bytes for each clone.
