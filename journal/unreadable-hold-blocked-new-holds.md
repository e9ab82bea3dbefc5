# An unreadable object of an earlier hold kept new holds pending

- **Found by** an independent model tester of holds, on real processes. A regression of the [final audit](hold-activated-without-lost-strips.md).
- **Symptom.** The bucket refused GET requests for an earlier hold's catalog. `array hold` timed out, and `status` was `healthy`.
- **Cause.** An audit visits the holds in the order of their ids, and ended at the first failed read. It never reached the pending hold, whose
  activation now needs it.
- **Fix.** The audit continues with the next hold, and returns the first error at its end.
- **Cost.** An audit can have one failed read per hold, instead of one in all.
- **Not changed.** `status` does not name a pending hold whose own audit keeps failing.
- **Tests.** `HoldTest.UnreadableCatalogOfAnEarlierHoldDoesNotBlockANewHold` and `unreadable_earlier_hold_blocks_new_holds.py`. Both fail without the fix.
