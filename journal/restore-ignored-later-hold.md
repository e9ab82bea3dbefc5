# A restore from a backup returned an earlier night

**Found by:** an independent model tester of the operator's tools.

**Symptom:** `array restore` without `--hold` gave the first night's data, although the second night's hold was complete.

**Cause:** Root copies can vanish while the bucket is copied, so the backup keeps earlier ones. The restore read only those.

**Fix:** Each shard and the catalog use the later of the root copy and the root of the last hold.

**Cost:** One more listing and read per shard.

**Test:** `tests/reproductions/restore/restore_of_copy_ignores_newer_hold.py`.

**Failed attempts:** None.
