# A stall was reported as a latency of 0.00 ms

**Found by:** a model's trial of release 0.1.0.

**Symptom:** `status` and the dashboard showed a p99 of 0.00 ms while no request completed, and 0.63 ms while clients
waited 1.6 s.

**Cause:** 0 stood for no samples. The measurement starts when a request reaches its router.

**Fix:** Only in part: without samples, both say that none completed, and the chart has a gap. The time in the socket
and in the wait for memory is still missing.

**Cost:** None.

**Test:** `tests/cluster/test_reported_latency.py`.

**Failed attempts:** None.
