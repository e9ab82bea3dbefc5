# A write abandoned on a plain NBD connection can overwrite newer data

**Found by** the project's own documents.

**Cause.** A plain NBD connection names no client, and the server cannot send a challenge. The array also kept executing a
started write after its connection had closed: for seconds under a rate limit, and again under a new owner, where retried
pieces wait behind new writes.

**Fix.** Partial. When such a connection closes, its writes send no more pieces, and a new owner applies none of them.

When a link or a paused controller recovers, the abandoned write and its close usually arrive together, and the write was
submitted before the close was read: 6 of 6 trials. The scheduler now [asks the kernel](close-during-pause-starts-waiting-write.md)
whether the close has already arrived. If so, the writes wait for `NBD_CMD_DISC`, and are dropped without it.

**Cost.** Such a write of over 64 KiB can be applied in part, as after a controller failure. Its pieces are copied once more,
so that one piece does not retain the whole buffer; not measured.

**Tests.** `ShardRouterTest.StopsTheStartedAnonymousWriteOfAClosedConnection`, and `tests/cluster/test_nbd_limits.py`.

**What remains.** The array receives the same bytes, at the same times, in these two runs:

1. A client sends X on connection A, whose link delays it. The client abandons A, and writes Y to that block on B. X arrives.
2. A client with two connections, which multi-conn allows, writes Y on B and then X on A.

X must be discarded in the first and applied in the second. A TCP probe does not separate them, because the client's kernel
answers it while a closed socket has unsent data. Fencing an address's older connections breaks the second run. Only the client
knows, and a generation is how it says so.

**Later fix.** Version 0.6 has [exclusive hosts](exclusive-nbd-hosts.md).

**Loopback.** A new array whose nodes are not all on loopback requires grants there too, so its loopback clients are exclusive. An attempt to make the
other arrays do the same failed: on a build that gave loopback clients an exclusive host, nbdcopy and one fio job worked, but 3 of 4 fio jobs on one
volume got a reset. All local programs have one address, so they would fence each other. A [probe with data](delayed-first-nbd-write.md) would detect
a closed socket, but parallel writers would need one per write. Test: `NbdNegotiationTest.ExpectedFailureUnrestrictedLoopbackClientIsNotExclusive`.
