# One undeletable object stopped its shard's orphan sweeps

Found by an independent model tester of the core.

**Symptom.** While the bucket denied the deletion of one strip, later orphans of that shard stayed.

**Cause.** A sweep waited for each batch of deletions in turn, and a batch retries without limit.

**Fix.** After 5 s a batch continues in the background. Later sweeps skip its segments.

**Cost.** More batches are in flight during a bucket outage. Not measured.

**Test.** `tests/reproductions/store/undeletable_object_stops_orphan_deletion.py`.
