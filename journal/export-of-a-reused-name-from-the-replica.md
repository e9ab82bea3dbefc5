# An export from the replica gave the previous snapshot of a name

- **Found by** an independent model tester.
- **Symptom.** `volume export ledger@nightly --bucket replica`, right after the name's reuse, wrote the previous snapshot and succeeded.
- **Cause.** The export compares the name with the later copy of the catalog. A replica has none, and `--bucket` hid the first bucket.
- **Fix.** The export also reads the other buckets' catalogs, as a restore does, and its timeout includes `replica.interval`.
- **Remaining.** Without access to the first bucket, nothing shows the reuse.
- **Test.** `ExportNameTest.ReusedSnapshotNameNeverGivesThePreviousSnapshotOfTheReplica`.
- **Cost.** Up to 10 s if the first bucket does not respond.
