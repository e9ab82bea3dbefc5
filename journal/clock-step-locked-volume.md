# A clock error locked a volume for years

- **Found by** an independent model tester.
- **Symptom.** With the clock 2 years ahead for 4 s, a schedule with `--lock 3s` locked its volume for 730 days.
- **Cause.** A lock is an absolute end time.
- **Fix.** The leader counts the running time of each lock that began in the future, and ends it after its duration, which is at most the
  time from the snapshot's creation to the end, and 366 days. From feature version 2 the catalog has the count. Before that, a new leader
  starts again.
- **Rejected.** Restarting the lock from the present: the array cannot tell which clock is wrong, and one that is behind for a moment would
  end every lock.
- **Cost.** One catalog update per minute while such a lock exists.
- **Tests.** `SnapshotLocksTest`, `SnapshotServiceTest.LockFromAWrongClockEndsAfterItsDurationDespiteAFailover`.
