# A restore point lacked the undo snapshot of a rollback

- **Found by** an independent model tester.
- **Symptom.** 3 of 60 rollbacks gave a restore point in which the replaced writes were in no dataset.
- **Cause.** A restore omits pending snapshots. Only holds took a new marker in that case.
- **Fix.** `MarkerService` waits while an undo snapshot is pending, and abandons a marker whose catalog has one, for holds and restore
  points alike.
- **Cost.** A rollback delays the next restore point until its undo snapshot is active. Rollbacks that overlap without a pause delay it for
  as long.
- **Failed attempt.** A first test only slowed the log devices, and passed without the fix. It now stalls the shard.
- **Tests.** `SnapshotServiceTest.NoRestorePointHasARollbackWithoutItsUndoSnapshot`.
