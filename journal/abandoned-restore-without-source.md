# An abandoned restore counted once its source was deleted

**Found by:** an independent model tester of the operator's tools.

**Symptom:** `verify --bucket-only` failed permanently, and a restore needed `--array-id`.

**Cause:** A restored array that never started was ignored only while its source was in the bucket.

**Fix:** It is also ignored if a later array has served.

**Cost:** None.

**Test:** `tests/reproductions/restore/abandoned_restore_counts_after_source_deletion.py`.

**Failed attempts:** None.
