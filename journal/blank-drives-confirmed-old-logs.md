# Blank drives confirmed old log devices

- **Found by** an independent model tester of operations.
- **Symptom.** With 7 spare drives in the file, drive group 0 served old log devices before the group with the evidence had started.
- **Cause.** The verdict waited for any 3 other drives, also blank ones that were not in the array.
- **Fix.** It needs 3 drives that are in the catalog and have the array's id, or 5 replies per other drive group. The second case
  is for a drive group that was added just before the power cut, and is still blank.
- **Test.** `blank_drives_confirm_old_logs.py`.
