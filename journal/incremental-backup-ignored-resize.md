# The manual's incremental backup ignored a resize

- **Found by** an independent model tester.
- **Symptom.** The image was short after a resize, and had stale blocks after a rollback and another resize.
- **Cause.** The script never set the image's size, and no test ran it.
- **Fix.** It truncates the image to the size of the export.
- **Cost.** None.
- **Tests.** `test_snapshots.py::test_documented_incremental_backup_follows_resizes_and_rollbacks` runs the text of the manual.
