# `cluster down` on a copy of a directory killed the original array

**Found by:** an independent model tester of upgrades and maintenance.

**Symptom:** After `cp -a` of a running local array, `cluster down` on the copy stopped the original's nodes.

**Cause:** `cluster.json` listed processes, and not the directory that they were started from.

**Fix:** It records the directory's device and inode numbers. In any other directory, its processes are ignored.

**Cost:** One more field, `directory_id`.

**Test:** `tests/reproductions/upgrade/cluster_down_on_copy_kills_original.py`.

**Failed attempts:** None.
