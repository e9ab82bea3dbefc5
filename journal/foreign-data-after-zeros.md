# Foreign data that starts with zeros was formatted

- **Found by** the project's own documents.
- **Symptom.** A wrong `log_path` was formatted if its first 128 KiB were zeros, whatever followed.
- **Cause.** Only those 128 KiB were examined.
- **Fix.** Without a superblock, the drive reads the whole range that it would use, and refuses any data. A log whose first
  128 KiB were zeroed is recognized by its roots, and is still formatted. A file that the drive has just created is not read.
- **Cost.** One sequential read of `log.device_size` before the first format of an existing device. Not measured.
- **Tests.** `LogRecoveryTest.RefusesADeviceWithForeignData`, `test_foreign_data_after_leading_zeros_is_refused`.
