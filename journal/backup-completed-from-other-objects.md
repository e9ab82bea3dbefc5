# A backup without strips counted as complete

**Found by** an independent model tester of the fixes to restore. A drill used the objects that production had released,
and a verification used those of an earlier source.

**Cause.** Strips were counted in both buckets and under every ancestor. The first case came with the comparison of both
buckets.

**Fix.** A verification or drill of a hold counts only the array's own prefix, in a bucket that has the hold. A restore
that replaces its source still uses every copy.

**Cost.** None.

**Test.** `tests/reproductions/restore/drill_of_copy_uses_unheld_objects.py`,
`tests/reproductions/restore/copy_without_strips_passes_through_source.py`.
