# A restore could not be repeated after the runbook

**Found by** an independent model tester of restore. The repetition said that every drive must be blank.

**Cause.** The old controllers had fenced the blank drives, and any view counted as service of the new array.

**Fix.** Only a view above the restore's epoch counts.

**Cost.** None.

**Test.** `tests/reproductions/restore/restore_not_repeatable_after_runbook.py`.
