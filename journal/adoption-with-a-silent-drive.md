# The advised adoption of a bucket failed without a cause

**Found by:** an independent model tester of the operator's tools.

**Symptom:** With one drive down, `array adopt-bucket` said only that the catalog was unavailable.

**Cause:** The command must not force a takeover without every drive. It skipped that step silently.

**Fix:** It refuses, and names the drive. `status` advises starting every drive first.

**Cost:** None.

**Test:** `tests/reproductions/upgrade/adopt_bucket_fails_with_one_drive_down.py`.

**Failed attempts:** None.
