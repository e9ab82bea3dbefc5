# Deletion waits for a listing

**Found by:** an independent model tester of recent fixes.

**Symptom:** While LIST hangs or is denied, a takeover or a drive's restart stops deletions, and writes stall once the disks are full.

**Cause:** An owner keeps every hold that is complete in the bucket. A new owner has not listed them, and a new drive process counts as a
possible change of bucket.

**Fix:** After 3 s without the listing, the segments count as free, because the drives drop their strips by the live sets. Their objects are deleted
once a listing succeeds.

**Cost:** Until then the bucket grows at the rate of flush, and the owner keeps 32 bytes per segment.

**Tests:** `tests/reproductions/store/drive_restart_during_failing_listings_stalls_writes.py` and `failing_listings_stall_writes.py`. Both excused a
stall if any segment was deleted. They now require every write, and that the bucket shrinks afterwards.
