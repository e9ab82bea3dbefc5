# A shard without a root copy was restored from a discarded clone's hold

- **Found by** an independent model tester of restore.
- **Symptom.** A restore of a backup without shard root copies mixed the array's catalog with a clone's data, despite a later, verified hold.
- **Cause.** The highest version of a shard selected the hold. Holds were compared only with root copies, not with each other.
- **Fix.** `has_contradicting_hold`: a restore refuses if an unrelated hold has a later catalog and a lower version of that shard. It uses no time.
- **Cost.** Such a backup needs `--hold NAME@TIME`, or the removal of the clone's hold.
- **Test.** `restore/absent_root_copy_selects_hold_of_clone.py`.
- **Failed attempts.** None.
