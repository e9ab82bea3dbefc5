# Reads waited for a hung replica after a second restore

- **Found by** an independent model tester.
- **Symptom.** Each read of an inherited strip took 19 s, although the first bucket had it.
- **Cause.** The replica was asked for the first source id before the first bucket was for the second.
- **Fix.** The replica is asked last.
- **Test.** `RestoreSourceTest.ReadsEverySourceBeforeTheReplica`.
