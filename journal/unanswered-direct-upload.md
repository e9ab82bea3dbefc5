# One unanswered upload stalled a shard

**Found by:** an independent model tester of the I/O layer.

**Symptom:** With one drive down, one unanswered PUT held a volume's writes for 12 s, with the logs 14% full.

**Cause:** Drives repeat slow uploads, but a controller that uploads for a drive did not, and flushes commit in order.

**Fix:** The controller repeats an upload after 1 s, with at most 2 repetitions per thread at a time. The drives' rule
does not suit it: that earns one repetition per 33 requests, and a controller rarely uploads.
The rule now covers [all of a controller's requests](hung-controller-request.md).

**Cost:** An upload that arrives after its segment's deletion is an orphan until the next sweep.

**Test:** `tests/reproductions/stress/one_unanswered_upload_stalls_writes.py`.

**Failed attempts:** None.
