# An old array's drives captured the controllers of its restored successor

**Found by:** an independent model tester of the operator's tools.

**Symptom:** After a restore onto drives at new addresses, the controllers restarted 2 s before their drives. They
served the old array, under `healthy`.

**Cause:** A controller without a catalog accepted any drive's announcement in place of a drive that it had not reached,
and took the array id from those drives.

**Fix:** Until it has a catalog, it accepts a new address only if 3 of the first 7 drives respond and belong to the same
array.

**Cost:** None within the manual, which already requires 5 of those drives in the file.

**Test:** `old_drives_capture_restored_controllers.py` and `moved_drives_refused_beside_blank_drives.py` in
`tests/reproductions`.

**Failed attempts:** Requiring 4 drives left an array with 2 moved and 2 blank drives offline, as an independent model
tester of the fix found.
