# An interrupted copy hid the previous backup

**Found by** an independent model tester of restore. `--hold nightly` selected the incomplete second copy, and nothing
selected the first.

**Cause.** Holds in a bucket were indexed by name, which can be reused.

**Fix.** Each hold also has a qualified name, `NAME@TIME`, which errors list and `--hold` accepts. A plain name never
falls back to an earlier hold. The documented copy no longer overwrites objects.

**Cost.** None.

**Test.** `tests/reproductions/restore/interrupted_copy_hides_verified_backup.py`,
`test_a_copy_without_the_last_hold_fails_and_keeps_the_earlier_one`.
