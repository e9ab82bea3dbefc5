# `drive replace` was accepted at an empty bucket

**Found by:** an independent model tester of upgrades and maintenance.

**Symptom:** With every node at an empty bucket, three drives were replaced in turn, which destroyed the last copies of
flushed data.

**Cause:** The guard took `absent_object_count=0` as proof that the bucket had every strip. A drive that cannot list the
array's bucket also reports 0.

**Fix:** Every responding drive of the drive group must reach the verified bucket. A running drive also needs 5 other
complete local disks, because an absent object can go unnoticed for over an hour.

**Cost:** A third replacement in one drive group waits for a refill, and none is accepted during a bucket outage.

**Test:** `HealthTest.ReplacementNeedsTheArraysBucketAndFiveOtherCompleteDisks`,
`tests/reproductions/upgrade/replace_accepted_at_empty_bucket.py`.

**Failed attempts:** None.
