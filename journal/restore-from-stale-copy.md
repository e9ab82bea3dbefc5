# A restore preferred an old copy to the array's own bucket

**Found by** an independent model tester of restore. With a leftover `[restore_source]`, it returned the last backup in
place of flushed writes.

**Cause.** An array that the first bucket had was skipped in the second.

**Fix.** Both buckets are read. The one with the newer roots or hold is used and named. If each has a newer shard, the
restore is refused.

**Cost.** Without `--hold`, the credentials must be able to list the source's prefix in both buckets.

**Test.** `tests/reproductions/restore/restore_prefers_stale_copy.py`,
`test_an_old_copy_hides_neither_the_roots_nor_the_holds_of_the_array`.
