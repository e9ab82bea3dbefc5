# Writes to a full array waited for the downloads of a hold

- **Found by** an independent model tester, after holds [took hours again](hold-with-corrupt-objects-again.md). No release had this.
- **Symptom.** If the pool filled, and only a volume that was deleted during a pending hold could free space, every write waited until the hold was active.
- **Fix.** The leader marks such a hold in the catalog. The owners skip its remaining downloads, and it becomes `partial`, with all its data.
- **Rejected.** Dropping the volume at once loses it if a takeover makes the hold start again. Calling the hold `active` would hide that its checksums are unread.
- **Remaining.** The mark needs feature version 2.
- **Test.** `DeletionServiceTest.FullArrayCancelsTheVerificationOfAHoldThatKeepsAPurgedVolume`.
- **Cost.** One stored byte per hold. Such a hold needs `array verify`.
