# A drive kept running on a deleted log file

- **Found by** an independent model tester of upgrades, as a lead.
- **Symptom.** A drive whose log file was deleted stayed a member, so `status` counted a log that no restart would find.
- **Cause.** Writes to an open file succeed after its last name is gone.
- **Fix.** Before a read or write, at most once per millisecond, the drive checks that `log_path` still names its file, at
  its full size. Otherwise it exits, as after any I/O error. An idle drive reads its superblock every second.
- **Follow-up.** Any `stat` error, such as a lost permission on the directory, ended the drive. Now only an absent path does
  (`StorageTest.DiskWorksWhileItsPathCannotBeExamined`).
- **Cost.** Up to 1,000 `stat` calls per second. Not measured.
- **Tests.** `StorageTest.DiskFailsOnceItsFileIsDeletedOrReplaced`, `test_drive_exits_when_its_log_file_is_deleted`.
