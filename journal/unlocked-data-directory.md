# A drive that started on a broken local disk never locked it

- **Found by** an independent model tester, as a lead.
- **Symptom.** After the disk recovered, the drive used `data_directory` without its lock. On a read-only file system the drive
  exited.
- **Cause.** The lock was attempted only at start-up. `EROFS` has the status code of a missing permission.
- **Fix.** Each opening of the slot file first takes the lock, unless it is held on the same inode. `EROFS` counts as a broken
  disk.
- **Cost.** A `data_directory` that is read-only by mistake no longer stops the drive.
- **Test.** `test_drive_locks_its_data_directory_once_a_broken_local_disk_recovers`.
