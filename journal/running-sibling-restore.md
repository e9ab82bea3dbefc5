# No warning for another restore of the same source

**Found by** an independent model tester of the fixes to restore. Two restores of one array served with the same NVMe
identifiers.

**Cause.** Only ancestors were watched.

**Fix.** A restore also records each array that its search finds with those identifiers.

It searches with `--array-id` too, and then skips what the credentials cannot read.

**Cost.** One more search of the bucket. A sibling that the credentials hide cannot be told from an absent one.

**Test.** `tests/reproductions/restore/no_warning_for_sibling_restore.py`,
`test_a_restore_by_array_id_warns_of_a_running_sibling_restore`.
