# Blank drives confirmed old log devices

- **Found by** an independent model tester of operations.
- **Symptom.** With 7 spare drives in the file, drive group 0 served old log devices before the group with the evidence had started.
- **Cause.** The verdict waited for any 3 other drives, also blank ones that were not in the array.
- **Fix.** It needs 3 drives that are in the catalog and have the array's id, or 5 replies per other drive group. The second case
  is for a drive group that was added just before the power cut, and is still blank.
- **Same kind.** A controller whose file listed only 7 drives of an expanded array waited for no other drive group. It now connects to the
  catalog's further drives before the verdict.
- **The reverse.** After a forced takeover, a later controller waited for the other drive groups before it copied any root, although their
  evidence no longer counts. It now needs only the bucket.
- **Cost.** After a power cut, a drive group waits for 3 used drives of the other groups.
- **Tests.** `blank_drives_confirm_old_logs.py`, `test_restart_waits_for_drive_groups_that_only_the_catalog_lists`,
  `OldLogTest.SuccessorConfirmsAForcedRestartWithoutTheOtherDriveGroup`.
