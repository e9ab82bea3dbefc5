# Damaged snapshots beyond two limits were served, cloned and rolled back to

- **Found by** an independent model tester.
- **Symptom.** After a forced takeover, a damaged snapshot returned other data if its shard had about 3,500 older ones. A clone or a rollback was refused
  only for the 64 that `status` names, and not at all until the owner had replayed its log.
- **Cause.** The root's list of whole snapshots takes 4 bytes for each, and was cut off. The API read the list in `status`.
- **Fix.** From feature version 2 the list is packed, and so is that of the clones. Checksums of ranges cover what still does not fit, and damage in them
  stays recorded. The API asks the shard's owner.
- **The same kind, found by reading.** A later snapshot of a damaged volume counted as whole. Deleting a whole snapshot of a damaged volume made the next
  owner take it for the undo snapshot of a lost rollback, and serve the volume.
- **Tests.** `ShardDatasetsTest`, `DamagedCloneTest` and `CatalogServiceTest.OwnerListsMoreDamagedSnapshotsThanStatus`.
- **Cost.** A clone or a rollback takes one request to the owner, and fails after 10 s without one. Beyond about 10,000 snapshots with irregular generations,
  a forced takeover of the catalog also fails the whole snapshots in the range of a changed one: about 60 of 20,000.
- **Rejected.** Counting every unlisted snapshot as damaged would destroy whole ones. The full list in the footers of runs would be exact, but needs every
  merge to inherit it, and a merge can leave no run. A list of recent deletions is unknown to the next owner.
- **Wrong guess.** A branch limit inside a skipped range seemed to identify a lost rollback. A restore skips ids without recording them.
- **Open.** Release 0.6 would drop the new fields, so both limits remain until `array upgrade finalize`. A shard whose packed clones exceed 7 KiB lists none.
