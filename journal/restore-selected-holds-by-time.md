# A restore ignored a later hold because of its creation time

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** `array restore` without `--hold` returned older data than a backup's verified hold, without a warning. Either the controllers'
  clocks had been ahead during an earlier copy, or the hold had been taken again and then released.
- **Cause.** A hold that the catalog's copy did not list counted only if its creation time followed the root copy's restore point. A hold
  that is taken again keeps its creation time.
- **Fix.** Versions select the roots among the holds of [the same history](restore-used-hold-of-discarded-clone.md). A time can only cause a refusal.
- **Cost.** See that entry.
- **Tests.** `restore/restore_of_copy_ignores_released_retaken_hold.py`. `ArrayFormatTest.InspectionUsesALaterHoldAlthoughTheRootCopiesHaveLaterTimes`
  replaces the tester's second script, which needed libfaketime.
- **Failed attempts.** None.
