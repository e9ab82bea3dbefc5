# An NBD request waits behind one that waits for memory

**Found by** the project's own documents.

**Cause.** A connection stopped reading at the first request that got no memory.

**Fix.** Partial. Up to 256 reads wait aside, so writes pass them. A waiting write still holds later requests: its payload
precedes them in the stream, so the array would have to store it beyond any memory limit, or fail a valid write. NBD cannot
ask for a payload later, as NVMe does.

**Cost.** Up to 256 request headers per connection.

**Tests.** `ConnectionPoolTest.WritePassesTheReadsThatWaitForMemory`; an expected failure in
`tests/cluster/test_nbd_limits.py` shows the rest.
