# Restore points ignored the age of the catalog's copy

**Found by** an independent model tester of restore. A resized or recreated volume lacked writes from before its printed
restore point. A deleted volume could also return as zeros.

**Cause.** A shard's root copy could be newer than the catalog's, and did not say so.

**Fix.** A checkpoint records its owner's catalog version and the shard's last 128 deletions. With an older catalog, a
restore prints the time of that catalog's commit, and omits those volumes. After more deletions than that, it prints no
time.

**Cost.** Up to 524 bytes per root, in format 3. The printed time can be up to 30 s earlier than needed.

**Test.** `tests/reproductions/restore/restore_point_ignores_catalog_copy.py`,
`test_a_deleted_volume_is_not_restored_as_zeros_from_an_older_catalog`.

**Failed attempt.** Delaying a volume's drop until the catalog was copied blocked deletions in a full bucket, which
`FullStorageTest` forbids.
