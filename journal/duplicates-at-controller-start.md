# Refused duplicates displaced running drives when a controller started

**Found by:** an independent model tester of upgrades and maintenance.

**Symptom:** After a restart of both controllers, blank duplicates replaced three running drives, and their drive group
stalled.

**Cause:** A starting leader adopted whatever answered at its file's addresses. It also took a drive to which it had not
connected yet for one that had exited.

**Fix:** It adopts only the members of the catalog's root. Any other process must announce itself, and no new address is
accepted during the first 2 failure timeouts. If 3 or more of those 7 drives have restarted too, a duplicate with a copy of
the log device, at the file's address, can stand for its member and is adopted.

**Cost:** After addresses or names change on a stopped array, the start takes about 2 s longer.

**Test:** `tests/reproductions/upgrade/duplicates_displace_running_drives.py`.
`tests/reproductions/upgrade/duplicate_wins_race_at_controller_start.py`.
`tests/reproductions/upgrade/replaced_drive_displaces_successor.py`.

**Failed attempts:** The first fix adopted every formatted drive of that drive group, which included a replaced drive's old VM.

Release 0.6 [addresses the remaining case](disk-identity.md).
