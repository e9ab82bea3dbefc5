# A broken local disk stopped a drive from starting

- **Found by** an independent model tester, as a lead.
- **Symptom.** A drive that could not create or open `data_directory` exited, so its intact log used the failure budget.
- **Cause.** Every error of that step was fatal.
- **Fix.** After an I/O error or on a full disk, the drive starts and opens its slot file again every second. A wrong path, a missing permission
  and another process's lock still end it.
- **Follow-up.** That process [held no lock on the directory](unlocked-data-directory.md).
- **Test.** `test_drive_with_a_broken_local_disk_starts_and_serves_its_log`, with `ENOSPC`. No real `EIO` was tried.
