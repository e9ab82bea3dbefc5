# A full audit log refused a failover, and lost events

**Problem.** With the bucket paused, 866 grants filled the audit log, and the standby's grant was then refused. The test of that
outage had also failed once in CI, without a known cause.

**Cause.** A revocation ran without room for its event, which then waited in the memory of the controller that had served it, and was
retried every 5 s. The command line uses whichever controller answers first. Once the bucket returned, a change through the other
controller succeeded at once, and the test stopped the array before the retry. With two more such commands in the test, its first run
lost one of them. The CI log is gone, so that this was its failure too is an inference.

| Option | Result |
|---|---|
| Let the test wait for the retry | Hides a loss of audit records. |
| Merge identical changes | Helps only if they repeat, and drops their times. |
| **Keep an eighth of the log for recovery commands, and retry their events every 500 ms** | Chosen. About 100 of them are durable at once. Later ones still run. |

Every `host` command is now a recovery command. One whose event finds no room no longer waits a second for it, twice.

**Tests.** `EventLogTest.RecoveryIsDurableAtOnceWhileOtherChangesAreRefused`, and
`test_log_and_tokens_survive_both_controllers_during_a_bucket_outage`.
