# Deleting a snapshot did not free a full array while a hold was pending

- **Found by** an independent model tester.
- **Symptom.** Writes got ENOSPC until the hold was active, which can take hours, and `status` advised deleting more snapshots.
- **Cause.** A pending hold keeps deleted snapshots. Only a kept volume [cancelled its verification](full-array-waited-for-a-hold.md), or appeared in `status`.
- **Fix.** A kept snapshot does both.
- **Remaining.** A full quota cancels no verification.
- **Test.** `DeletionServiceTest.FullArrayCancelsTheVerificationOfAHoldThatKeepsADeletedSnapshot`.
- **Cost.** Such a hold is `partial`, and needs `array verify`.
