# A restore ignored the hold of a shard without a root copy

**Found by** a model reviewer, by reading the code, and an independent model tester of the operator's tools.

**Symptom.** A first copy of a busy bucket can lack a shard's root copy. `array restore` then reported its volumes as missing, and
`--accept-data-loss` lost them, although the hold was complete. With an older state of the array in `[object_store]`, it preferred that to such a
backup.

**Cause.** The held root was only compared with a root copy that existed.

**Fix.** The choice between two buckets counts the held roots. The restore uses the held root, and warns with its time. `verify --bucket-only` without `--hold` still fails, and a corrupt root copy is
still refused, because it shows that a later state is lost.

**Cost.** Such a restore is no longer refused, so the shard can be as old as the hold.

**Test.** `test_a_restore_takes_a_shard_without_a_root_copy_from_the_last_hold`,
`test_a_restore_prefers_the_hold_of_a_backup_without_root_copies_to_an_older_bucket`.
