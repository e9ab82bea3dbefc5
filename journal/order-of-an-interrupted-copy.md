# A test depended on the order of a bucket copy

- **Found by** a full test run.
- **Symptom.** `interrupted_copy_hides_verified_backup.py` once reported wrong data after a complete restore.
- **Cause.** It interrupts rclone once the hold's keys have arrived, and rclone's order varies. If they arrive last, the second backup is
  complete, and is rightly restored. Forcing that order gave the same report, with the data of the second backup, in 2 of 2 runs.
- **Fix.** The test copies in the order of the names. It still fails on release 0.2.0.
- **Cost.** None to the product.
