# An unrelated array hid a restore that had never started

**Found by** a model reviewer, by reading the code.

**Symptom.** In a shared bucket, `array restore` without `--array-id` restored another array's volumes.

**Cause.** A restored array that never started was [ignored](abandoned-restore-without-source.md) if any later array had served.

**Fix.** The later array must descend from the same source.

**Cost.** None.

**Test.** `test_an_unrelated_array_does_not_hide_a_restore_that_never_started`.
