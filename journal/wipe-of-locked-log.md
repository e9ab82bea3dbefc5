# `cluster start-node --wipe` deleted the log device of a running drive

**Found by:** an independent model tester of upgrades and maintenance.

**Symptom:** Two local arrays had the same `log_path`. Wiping the refused drive unlinked the other's log.

**Cause:** The launcher removed the files without the locks that a drive takes.

**Fix:** It takes the locks of the log device and of `data_directory` before it removes anything.

**Cost:** None.

**Test:** `tests/reproductions/upgrade/wipe_deletes_log_of_running_array.py`.

**Failed attempts:** None.
