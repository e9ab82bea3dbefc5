# A stall was reported as a latency of 0.00 ms

**Found by:** a model's trial of release 0.1.0.

**Symptom:** `status` and the dashboard showed a p99 of 0.00 ms while no request completed, and 0.63 ms while clients
waited 1.6 s.

**Cause:** 0 stood for no samples. The measurement started when a request reached its router.

**Fix:** Without samples, both say that none completed, and the chart has a gap. The measurement starts at the request's header,
so it includes the waits for memory, for the payload and for a proof. After 20 ms without input, a connection also asks the
kernel how long ago its last byte arrived. That is a lower bound: waits under 20 ms in the socket are omitted, and a
request is dated by the newest bytes behind it. Exact times need `SO_TIMESTAMPING`, which also gives only one per receive.

**Cost:** One `getsockopt` per connection after each 20 ms without input, and per receive of delayed input.

**Test:** `tests/cluster/test_reported_latency.py`, and `NbdTransmissionTest.ArrivalTimePrecedesTheWaitForMemory`.

**Failed attempts:** None.
