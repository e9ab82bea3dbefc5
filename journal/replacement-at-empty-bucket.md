# `drive replace` was accepted at an empty bucket

**Found by:** an independent model tester of upgrades and maintenance.

**Symptom:** With every node at an empty bucket, three drives were replaced in turn, which destroyed the last copies of
flushed data.

**Cause:** The guard took `absent_object_count=0` as proof that the bucket had every strip. A drive that cannot list the
array's bucket also reports 0.

**Fix:** To replace a running drive, every responding drive of its group must reach the verified bucket, and 5 other
local disks must be complete, because an absent object can go unnoticed for over an hour. A failed drive needs one
verified drive in its group, and none at another bucket.

**Cost:** A third replacement in one drive group waits for a refill, and no running drive is replaced during a bucket
outage.

**Test:** `HealthTest.ReplacementNeedsTheArraysBucketAndFiveOtherCompleteDisks`,
`tests/reproductions/upgrade/replace_accepted_at_empty_bucket.py`.

**Failed attempts:** Requiring every drive's verification for a failed drive too withheld the advice just after a third
drive had returned, which `test_runbooks.py` detected.
