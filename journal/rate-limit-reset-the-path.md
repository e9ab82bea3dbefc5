# `volume limit` made Linux reset the path of all its volumes

**Found by** an independent model tester of the client protocols, with `dd` of 100 MiB to a volume limited to 2 MB/s.

**Cause.** The limit held commands for longer than the host's I/O timeout of 30 s. All namespaces share the queues, so a smaller
queue cannot bound one volume's backlog.

**Fix.** An NVMe command that has not started after 20 s behind a limit gets Internal Path Error. Native multipath then submits it
again, with a new timeout and without counting a retry. Time during an outage does not count.

**Cost.** Its data is transferred again. A host without multipath counts each retry, as it does after a reset, whatever its I/O
timeout. A limit under about 100 KB/s for each sequential stream can still hold a started command of 1 MiB for too long.

**Test.** `ShardRouterTest.ARateLimitHoldsOnlyAMultipathRequestForLessThanTheHostsTimeout`.
