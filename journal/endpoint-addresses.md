# One hung server among an endpoint's addresses made the bucket unavailable

**Found by:** an independent model tester of administration.

**Symptom:** Flush stopped although 3 of 4 servers worked.

**Cause:** Every connection started at the first address, and timeouts of requests did not change that order.

**Fix:** Each connection pool remembers the addresses that timed out, closes their idle connections, and tries them
last.

**Cost:** A silent address now fails one request after 3 s, where it delayed every connection by 1 s.

**Test:** `tests/reproductions/admin/endpoint_address_failover.py`.

**Failed attempts:** None.
