# A takeover needed a name server

**Found by:** an independent model tester of the I/O layer.

**Symptom:** With drives named in DNS and the name servers silent, the failed controller's volumes did not resume.

**Cause:** Failover workers and replay threads connect only when they get a shard. Each thread had its own resolver,
which kept a result for 1 s.

**Fix:** All threads share one resolver. It keeps each host's last addresses, and returns them if a lookup fails or is
older than 100 ms. The handshake still refuses any other node at an outdated address.

**Cost:** With a slow name server, one more connection attempt can go to a former address.

**Test:** `NameResolverTest.LastAddressesServeEveryPortWhileALookupHangsOrFails`,
`tests/reproductions/stress/takeover_needs_name_server.py`.

**Failed attempts:** None.
