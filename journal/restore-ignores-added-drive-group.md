# A restore ignores an added drive group; status says healthy and "source no longer needed" while reads fail

- Script: restore_ignores_added_drive_group.py. An rclone filter omits the catalog's root copy.
- Trigger: the catalog in the backup predates an expansion, the shards' roots follow it, and the file lists the old
  number of drives. The refusal says "lacks data" and advises `--accept-data-loss`, not more drives.
- Cause, from the code: `restore_array` checks the drive count only against the catalog. `BucketSegments` lists only
  those drives, and no drive gets a live set for the other group, so `release_source_when_copied` succeeds at once.
- Found by an independent model tester of restore. Open: no fix has been tried. The script is an expected failure.
