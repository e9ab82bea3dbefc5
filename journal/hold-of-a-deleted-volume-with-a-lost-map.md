# A hold was active although a deleted volume had lost its block map

- **Found by** an independent model tester, by reading.
- **Symptom.** `array hold` succeeded, and a restore of that hold refused it for the missing data of a recoverable volume.
- **Cause.** The owner looked for lost block maps only among the volumes that were not deleted.
- **Fix.** Recoverable volumes count too, so the hold is `partial`.
- **Test.** `BucketSelectionTest.HoldIsPartialIfARecoverableVolumeHasLostItsBlockMap`.
- **Cost.** None.
