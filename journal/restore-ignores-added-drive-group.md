# A restore ignored an added drive group; status said healthy and "source no longer needed" while reads failed

**Found by** an independent model tester of restore.

**Symptom.** The catalog in the backup predated an expansion, the shards' roots followed it, and the file listed the old number of drives. The
refusal said "lacks data" and advised `--accept-data-loss`, after which every read failed and the source was released.

**Cause.** `restore_array` checked the drive count only against the catalog. `BucketSegments` listed only those drives, and no drive got a
live set for the other group, so `release_source_when_copied` succeeded at once.

**Fix.** The inspection fails if a run or a live segment is in a drive group that both the catalog and the file lack, and names the number
of drives. `--accept-data-loss` does not override this.

**Cost.** None.

**Test.** `restore/restore_ignores_added_drive_group.py`, which also restores to 14 drives after the refusal.
