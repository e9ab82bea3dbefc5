# A restore of a hold gave a host the deleted volume

- **Found by** an independent model tester.
- **Symptom.** A volume was deleted and its name reused while a hold was pending, and a takeover made the hold start again. After `restore --hold`, the deleted volume had the name and its grant, so a host read it in place of the one in production. An export did the same. The granted snapshots of the renamed volume kept its old name.
- **Cause.** `revive_kept_volumes` preferred the deleted volume's name, and a deletion without a purge leaves the grants in the catalog.
- **Fix.** An existing volume is never renamed. The deleted one loses its grants, and becomes `NAME-ID` if its name is taken.
- **Rejected.** Restoring it as a recoverable volume: an early purge could remove data that the hold promises.
- **Test.** `ExportNameTest.VolumeThatOnlyAHoldKeepsHasNeitherGrantsNorTheNameOfAnExistingVolume`.
- **Cost.** Release 0.6 gave the suffix to the other volume.
