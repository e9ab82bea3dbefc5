# A blank drive was refused under its new name

**Found by:** an independent model tester of upgrades and maintenance.

**Symptom:** After the documented renaming of nodes, a drive group that needed a blank drive stayed stalled.

**Cause:** A blank drive's name was compared only with the catalog.

**Fix:** A name that the catalog lacks is accepted if the controller's own file has it at the same index.

**Cost:** None.

**Test:** `tests/reproductions/upgrade/renamed_blank_drive_is_refused.py`.

**Failed attempts:** None.

**Second cause:** The same test failed once the controllers took longer to read the catalog. An earlier announcement matched the file and
succeeded, so the drive made no further one after the catalog had restored its old name. An announcement now succeeds only against the catalog.
