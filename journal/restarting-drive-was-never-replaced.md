# No spare replaced a drive that systemd kept restarting

- **Found by** an independent model tester.
- **Symptom.** A drive exited 307 times in 13 minutes on a log error, and kept its slot.
- **Cause.** One answered heartbeat reset its failure duration.
- **Fix.** Failures add up until the drive has worked for `drive.spare_timeout`. Once it has failed again, a return no longer ends its
  eviction, whose flush can take longer than the 2 s between restarts.
- **Test.** `SpareTest.ReplacesADriveThatExitsAfterEachRestart`, and `KeepsADriveThatWorksForTheTimeoutBetweenItsFailures`.
