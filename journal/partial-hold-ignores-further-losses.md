# A partial shard ignored further losses while its hold was pending

- **Found by** an independent model tester of holds, as a lead, and confirmed on real processes.
- **Symptom.** A shard with a lost segment took a hold, and the bucket then lost its other held strips. The hold became `partial` without being taken again.
- **Cause.** A partial shard always reported its hold as damaged, so the leader ignored that report.
- **Fix.** The audit before the activation compares a listing with the segments that were not lost when the hold was taken. After a takeover the hold needs
  a new marker, so that list need not be stored.
- **Test.** `DamagedBackupTest.PartialHoldIsTakenAgainAfterAFurtherLoss`. It replaces a reproduction that kept failing after the fix for another reason: the
  segment that it removed held a footer, so the hold is rightly partial, and the script took that state alone for the bug.
- **Not a bug.** A hold that is already `partial` is not taken again. It stands for one instant, and another attempt would be of a later one.
