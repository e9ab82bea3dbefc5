# A volume stayed stalled after its limit was raised

- **Found by** an independent model tester.
- **Symptom.** After a limit of 100 bytes per second was corrected, writes waited for minutes.
- **Cause.** The bucket was reset, but the old limit's timer stayed pending, and prevented an earlier one.
- **Fix.** The reset cancels the timer.
- **Cost.** None.
- **Tests.** `ShardRouterTest.RaisingAVolumeLimitEndsTheWaitForTheOldOne`.
