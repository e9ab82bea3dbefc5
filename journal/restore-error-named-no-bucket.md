# A restore's error did not name the unreadable bucket

**Found by** an independent model tester of restore. A restore from `[restore_source]` failed with HTTP 403 when the
credentials of `[object_store]` were denied the source's prefix.

**Cause.** `find_arrays` reads both buckets, and passed on a request's error unchanged.

**Fix.** The error names the table and the remedy. The restore still fails, because the unreadable bucket could have the
newer restore point.

**Cost.** None.

**Test.** `tests/reproductions/restore/restore_of_copy_needs_source_prefix.py`.
