# No warning for another restore of the same source

**Found by** an independent model tester of the fixes to restore. Two restores of one array served with the same NVMe
identifiers.

**Cause.** Only ancestors were watched.

**Fix.** A restore also records each array that its search finds with those identifiers.

**Cost.** With `--array-id` there is no search, so only ancestors are watched.

**Test.** `tests/reproductions/restore/no_warning_for_sibling_restore.py`.
