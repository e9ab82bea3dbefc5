# With a slow bucket, `volume export` gave the previous snapshot of a name

- **Found by** an independent model tester, as the remainder of an earlier fix.
- **Cause.** A snapshot with a reused name waited only 2 s for the copy of the catalog, and a new leader did not know the deleted names.
- **Fix.** Such a snapshot is taken only once the bucket has the catalog, and otherwise fails after 8 s. The condition comes from the catalog
  itself, which keeps a deleted snapshot until the bucket has its deletion.
- **Why the array refuses, and not the export.** An export reads only the bucket. There, an array that cannot upload looks like one that was
  destroyed, whose previous snapshot is the right answer.
- **Cost.** In a bucket outage, a name that the bucket can still resolve to another snapshot cannot be reused. Other names and schedules are
  unaffected, and a name whose deletion is already in the bucket no longer waits.
- **Limit.** A snapshot of any volume that was ever renamed or undeleted also blocks its name for other volumes in an outage, because the
  catalog keeps only the last earlier name, and not the revision of the rename.
- **Tests.** `ExportNameTest`.
