# One second of hung uploads stops flush for 18 s

**Found by:** an independent model tester of recent fixes. Open.

**Symptom:** After the PUTs of one second got no answer, flush stopped for 18 s. A random fault run had write stalls of 10.5 s.

**Cause:** A drive repeats an upload once, and only with credit. It then waits for `object_store.request_timeout`.

**Not tried:** Further repetitions once later uploads have succeeded. They must not add load to an overloaded bucket.

**Test:** `tests/reproductions/clients/short_upload_hang_stops_flush.py`, an expected failure.
