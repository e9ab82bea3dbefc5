# A lock from a clock that was ahead showed that clock's end time

- **Found by** an independent model tester.
- **Cause.** Listings and errors printed the stored time, although the leader ends such a lock after its duration.
- **Fix.** They print the current time plus the remaining duration. The stored time stays, as the current clock can be the wrong one.
- **Cost.** None. The time is up to a minute late, and before feature version 2 it is an upper bound.
- **Test.** `SnapshotLocksTest.LockFromTheFutureIsReportedWithTheEndOfItsDuration`.
