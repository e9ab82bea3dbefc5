# An ended lock on a deleted volume refused the writes of others

- **Found by** an independent model tester, in the fix of [lock-omitted-deleted-volumes.md](lock-omitted-deleted-volumes.md).
- **Symptom.** Beside a reservation, a volume got `ENOSPC` at 29% fill, although the lock of the only deleted volume had ended.
- **Cause.** The reservation checks had no clock, so they counted a deleted volume that had had a lock at any time since its deletion.
- **Fix.** They take the current time.
- **Cost.** None.
- **Tests.** `VolumeDeletionTest.DeletedVolumeCountsAgainstReservationsOnlyUntilItsLockEnds`.
