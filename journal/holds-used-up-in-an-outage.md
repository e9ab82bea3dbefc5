# Repeating a hold during an outage used up all 16

**Found by** a model reviewer, by reading the code. The 17th `array hold nightly` was refused.

**Cause.** Each repetition releases the pending hold, and a release ends only when the bucket has deleted its root copies.

**Fix.** At the limit, a pending hold that is replaced or released is erased at once. The next release to end deletes its root copies.

**Cost.** None.

**Test.** `test_repetitions_during_an_outage_do_not_use_up_the_holds`.
