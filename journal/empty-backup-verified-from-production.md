# An empty backup passed by way of the production bucket

**Found by** an independent model tester of the operator's tools. With the backup in `[restore_source]`, the
verification read `[object_store]`.

**Cause.** An array was looked up in either bucket.

**Fix.** With that table, `verify --bucket-only --hold` requires the hold there.

**Cost.** Verifying only the array's own hold needs a file without the table.

**Test.** `tests/reproductions/restore/verification_of_empty_copy_reads_own_bucket.py`.
