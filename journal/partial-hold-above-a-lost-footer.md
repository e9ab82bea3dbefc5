# A partial hold checked no strip above a lost footer

**Found by** a model reviewer, by reading the code.

**Symptom.** In a shard with a lost footer, a hold was taken while the bucket lacked strips of later, readable data.

**Cause.** The owner gave up the whole comparison if any footer was lost.

**Fix.** It checks the runs that a restore would use, which are those above that footer.

**Cost.** Such a hold now waits for repairs like any other.

**Test.** `test_a_partial_hold_waits_for_the_strips_above_a_lost_footer`.
