# The advised action did not end a collision of two holds

- **Found by** an independent model tester of restore.
- **Symptom.** After "delete that prefix and copy the hold again", the intact hold was still refused.
- **Cause.** The backup's catalog copy with the highest key was the discarded one, and listed the other hold under that id.
- **Fix.** If the catalog's copy lists the id, the error also names the backup's `roots/` prefix for deletion.
- **Cost.** None.
- **Test.** `restore/backup_prefers_reverted_history.py --one-night`, which does what the error says.
- **Not chosen.** Ignoring that catalog: it can be the only evidence that the prefix has shard roots of another hold.
