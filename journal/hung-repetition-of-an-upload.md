# One second of hung uploads stops flush for 18 s

**Found by:** an independent model tester of recent fixes.

**Symptom:** After the PUTs of one second got no answer, flush stopped for 18 s. A random fault run had write stalls of 10.5 s.

**Cause:** A drive repeats an upload once, and only with credit. It then waits for `object_store.request_timeout`.

**Fix:** A drive also applies [the controllers' rule](hung-controller-request.md) to the uploads of flush: a repetition every 1 to 4 s, 2 at a time.

**Cost:** While the bucket hangs, each drive sends up to one more upload per second (computed). [Hung deletions](hung-deletions-stalled-writes.md) have another fix.

**Test:** `tests/reproductions/clients/short_upload_hang_stops_flush.py`.
