# A hold was confirmed with truncated objects

**Found by** a model reviewer, by reading the code. The hold became active, and could not be restored.

**Cause.** The owner compared only the names in a listing with its manifest.

**Fix.** It compares the sizes too, when it takes a hold and in each audit.

**Cost.** 8 bytes of memory per held segment.

**Test.** `test_a_hold_waits_for_the_repair_of_damaged_objects`.

**Open.** An object with wrong bytes and the right size has the same listing as an intact one. Parity covers 2 of them in a segment.
Only reading every strip would find a third, which is 168 TB for each hold of a 120 TB array, and damage after the read would remain.
That was not built: `array verify` before the hold, or `array verify --bucket-only --hold` after it, does that read. The test's
`zero_object` case is expected to fail.
