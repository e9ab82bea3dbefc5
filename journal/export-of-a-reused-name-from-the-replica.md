# An export from the replica gave the previous snapshot of a name

- **Found by** an independent model tester.
- **Symptom.** `volume export ledger@nightly --bucket replica`, right after the name's reuse, wrote the previous snapshot and succeeded.
- **Cause.** The export compares the name with the later copy of the catalog. A replica has none, and `--bucket` hid the first bucket.
- **Fix.** The export also reads the other buckets' catalogs, as a restore does, and its timeout includes `replica.interval`.
- **Remaining.** Without access to the first bucket, nothing shows the reuse.
- **Test.** `ExportNameTest.ReusedSnapshotNameNeverGivesThePreviousSnapshotOfTheReplica`.
- **Cost.** Up to 10 s if the first bucket does not respond, and 30 s if it answers only listings.
- **Regression**, found by another independent model tester. At first only the listing had a timeout. With throttled GET requests in the first bucket the export
  took 123 s, and with unanswered ones it had not ended after 200 s. The whole search now has a timeout
  (`ExportNameTest.ExportFromTheReplicaDoesNotWaitForAFirstBucketThatAnswersOnlyListings`).
