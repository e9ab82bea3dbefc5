# `volume limit` made Linux reset the path of all its volumes

**Found by** an independent model tester of the client protocols, with `dd` of 100 MiB to a volume limited to 2 MB/s.

**Cause.** The limit held commands for longer than the host's I/O timeout of 30 s. All namespaces share the queues, so a smaller
queue cannot bound one volume's backlog.

**Fix.** An NVMe command that has not started after 20 s behind a limit gets Internal Path Error. Native multipath then submits it
again, with a new timeout and without counting a retry. Time during an outage does not count.

**Cost.** Its data is transferred again. A host without multipath counts each retry, as it does after a reset, whatever its I/O
timeout.

**What remains.** A second tester showed that a started command can still exceed 30 s: a discard of 256 ranges, or one of 40 sequential
reads that take turns by piece (`limited_command_exceeds_host_timeout.py`). Cancelling those would restart them for ever.

**Test.** `ShardRouterTest.ARateLimitHoldsOnlyAMultipathRequestForLessThanTheHostsTimeout`.
