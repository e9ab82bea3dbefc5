# Deletion waits for a listing

**Found by:** an independent model tester of recent fixes. Open.

**Symptom:** While LIST hangs or is denied, a takeover or a drive's restart stops deletions, and writes stall once the disks are full.

**Cause:** An owner keeps every hold that is complete in the bucket. A new owner has not listed them, and a new drive process counts as a
possible change of bucket.

**Not tried:** Freeing the local strips without their objects. Deleting without the listing could destroy a backup.

**Test:** `tests/reproductions/store/drive_restart_during_failing_listings_stalls_writes.py`, an expected failure.
