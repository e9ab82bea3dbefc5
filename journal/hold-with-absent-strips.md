# A confirmed hold lacked strips

**Found by** an independent model tester of restore. A hold taken during `adopt-bucket` could not be restored.

**Cause.** Nothing compared the held root with the bucket, and drives stop uploading a strip once it is no longer live.

**Fix.** An owner takes a hold only with a root whose strips a listing shows, and otherwise tries again with its current
root. The leader does not activate a hold that is reported damaged.

**Cost.** One more listing of each shard per hold, repeated while strips are absent; not measured. A hold stays pending
while a live strip is lost.

**Test.** `tests/reproductions/restore/hold_during_bucket_refill_is_incomplete.py`.
