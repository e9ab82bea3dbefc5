# Dead connections of different threads timed out in series

**Found by** a CI run: `dead_idle_connections_stall_flush.py` saw a restore point of 28.3 s, against its limit of 25 s.

**Cause.** Only `object_store.request_timeout` revealed a dead connection, after 19 s, and each thread of each node has its
own pool. Four runs gave 23.2 to 27.1 s. Four runs of a build without the route check's round trips gave 22.0 to 23.4 s,
and once 38.0 s, which matches two timeouts in series.

**Fix.** If TCP acknowledges no byte of a request on a reused connection within 3 s, the pool resets that connection, closes
the idle ones, and resends the request on a new one. The reset keeps the kernel from delivering the original later. Six
runs gave 7.3 to 10.2 s.

**Cost.** New handshakes after 3 s of packet loss. One more system call per request.

**Test.** `PlainS3ClientTest.UnacknowledgedRequestIsResentBeforeItsTimeout`, and that script.
