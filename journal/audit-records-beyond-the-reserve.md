# Audit records beyond the reserve of a long outage

- **Found by** the developers, as the remainder of [an earlier fix](audit-log-in-a-failover.md). Open.
- **Symptom.** In a bucket outage, the records of `host` commands after about the first 100 beyond a full audit log are only in a controller's memory and log.
- **Why it is open.** Without the bucket, the catalog is the only replicated store for them, and it has a fixed size. Any reserve therefore ends. The command must then be refused, which
  stops fencing in an outage, or run without a durable record. A larger reserve only moves that point, and takes room from other changes.
- **Expected failure.** `EventLogTest.ExpectedFailureEveryRecoveryInABucketOutageSurvivesARestart`.
