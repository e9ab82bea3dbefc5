# Catalog changes stalled clients if hosts shared many volumes

**Found by** an independent model tester of the client protocols. With 45 NVMe hosts that each had 8,000 volumes, concurrent
`volume limit` commands held writes for 5.9 s.

**Cause.** Each association rebuilt its map of namespaces for every catalog version.

**Fix.** The worker compares the two catalogs' volumes once. An association examines only those that changed, and its changed grants.
In one run of the same case, the longest write took 0.09 s.

**Cost.** None known.

**Test.** `tests/reproductions/clients/catalog_change_with_many_connections_stalls.py --nvme`.
