# Restore and verify ignored missing data of deleted volumes

- **Found by** an independent model tester. The commands succeeded, and reads failed after `volume undelete`.
- **Cause.** Both the list of volumes and the rule for a lost map omitted the recoverable ones.
- **Fix.** They and their snapshots are listed as `NAME (deleted)` if they lack strips.
- **Test.** `BucketSelectionTest.MissingDataOfARecoverableVolumeIsNamed`.
