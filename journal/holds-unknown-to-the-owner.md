# Owners deleted the data of holds that their roots lacked

**Found by** an independent model tester of the operator's tools, in two ways. Both destroyed a backup under `healthy`.

| Trigger | Cause | Fix |
|---|---|---|
| A forced takeover on log devices from before an active hold | An owner knew only the holds in its root, and pending ones. | It reads the root of any other hold of the catalog from the bucket, and deletes nothing until then. |
| The array restarts at its backup copy | The copy's earlier holds had been released, so their segments were orphans. | Before each deletion, an owner lists the holds in the bucket, and keeps the segments of every one with all its root copies. A release keeps those root copies. |

**Cost.** One listing per collection pass; no object is deleted [while it fails](deletion-waits-for-a-listing.md). A released hold that a
rollback brings back looks the same as a backup, so it keeps its space until an operator deletes the prefix that `status` names.

**Tests.** `tests/reproductions/upgrade/forced_takeover_drops_active_hold.py`,
`tests/reproductions/restore/restart_at_copy_deletes_backups.py`, `test_a_released_hold_that_returns_is_kept_until_its_prefix_is_deleted`.

**That space cannot be freed safely.** In one run, the bucket is rolled back to the time of last night's hold. In the other, its host name now
leads to the backup that was copied under that hold. The configuration, the catalog and every response are the same. Deleting the released hold
frees space in the first run, and destroys the only backup in the second. `test_a_released_hold_that_a_rollback_brings_back_keeps_no_space` is
expected to fail.
