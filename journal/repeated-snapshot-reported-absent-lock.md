# A repeated `snapshot create --lock` reported an absent lock

- **Found by** an independent model tester.
- **Symptom.** The command exited with 3 for a snapshot whose shorter lock had ended.
- **Cause.** The check accepted any lock that the snapshot ever had.
- **Fix.** The lock must be in force, and at least as long as requested. The activation moves its end together with the creation time, so
  that their difference is the duration.
- **Cost.** None.
- **Tests.** `SnapshotLocksTest.RepeatedRequestNeedsALockInForceOfTheRequestedDuration`.
