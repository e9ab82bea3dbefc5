# Each retry took another dead connection to the bucket

**Found by:** an independent model tester of clients and connectors.

**Symptom:** After a firewall had dropped the existing connections, the restore point aged for 37 to 43 s, in 2 of 4
runs.

**Cause:** A timeout left the other idle connections in the pool.

**Fix:** A timeout closes the idle connections to that address. Three runs then reached 21 to 23 s, which is one
timeout.

**Cost:** New handshakes after a timeout.

**Test:** `tests/reproductions/clients/dead_idle_connections_stall_flush.py`.

**Failed attempts:** None.
