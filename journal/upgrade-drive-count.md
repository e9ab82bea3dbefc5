# The upgrade from 0.1.0 inferred too few drives

**Found by:** an independent model tester of upgrades and maintenance.

**Symptom:** `array create` of 0.1.0 had run with 7 drives, and again with 14. After the upgrade, half of the volumes
read as zeros under `healthy`, or the array stopped.

**Cause:** The number of drive groups follows from the first shard after 0 and 1 that has a root on drive group 0. The
first attempt had left an empty root of every shard there.

**Fix:** A root counts only if a controller has acquired it, or if the same attempt wrote it and the root of shard 0, as
in an array that never started. The fix does not repair an array that 0.2.0 has already converted.

**Cost:** One more query per drive, once.

**Test:** `tests/reproductions/upgrade/upgrade_infers_wrong_drive_count.py`.

**Failed attempts:** None.

## An array that 0.2.0 has already converted

It cannot be repaired in place: the affected shards have served from empty roots since then, so their old and new writes are two histories of one
volume. Only 0.2.0 creates that state. The evidence that remains is a strip with a segment id of format 1 under a drive beyond the recorded count.
`array verify --bucket-only` and `array restore` now look for one, and fail with the shard's number; `--accept-data-loss` continues. That takes one
listing, and one more per shard after an expansion. Writes that were never flushed leave no such strip.
`RestoreRefusesAnArrayWhoseUpgradeRecordedTooFewDriveGroups` plants the strip; 0.2.0 itself was not run.

The running array was still `healthy`. The leader of an array that release 0.1 created now makes the same check when it starts, and `status` is `degraded`
until the strips are gone (`DamagedBackupTest.StatusReportsAnUpgradeThatRecordedTooFewDriveGroups`). The reads still give zeros. Failing every block that the
new history lacks would also fail the unwritten blocks of each file system made since, and merging the histories would give a state that the volume never had.
