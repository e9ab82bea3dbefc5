# Strips of failed copies filled the replica

- **Found by** an independent model tester.
- **Cause.** A strip was deleted only once a later manifest of the replica had dropped it, and failed copies upload no manifest.
- **Fix.** While copies fail, the leader deletes the strips that follow the replica's newest manifest and that the array has dropped. It does
  so between two copies, and uses the array's restore point of one sweep interval earlier.
- **Limit.** A manifest whose upload takes effect over one interval after its failure can lack strips. A restore then refuses it, and
  `--newest-complete` selects the previous one, which this deletion never touches.
- **Rejected.** Remembering the segments of each failed copy: a failover would forget them.
- **Cost.** One listing of the replica per sweep interval while copies fail, which delays the next attempt.
- **Test.** `ReplicaTest.StripsOfFailedCopiesAreDeletedAndTheRestorePointStaysWhole`.
