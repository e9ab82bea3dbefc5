# A delayed first NBD write overwrote its retry

**Found by** an independent model tester. A host has two NBD devices under dm-multipath. The first write on the newer connection is delayed, and
the host retries it on the [current writer](exclusive-nbd-hosts.md). The original then arrives, replaces that writer, and overwrites newer data.

**Cause.** The catalog showed that the connection was allowed to become the writer, but not that its client still used it.

**Fix.** A connection that replaces a writer sends one byte of its next reply early, and holds its writes until TCP acknowledges a byte that was sent
after the owner's refusal. Linux shuts down a socket before it retries, and then answers data with a reset. A write through the old writer in between
invalidates the owner's token, so the proof repeats. With structured replies the byte starts a structured reply, so that reads need not wait.

| Option | Why not (by argument) |
|---|---|
| Refuse the first write if the old writer has written since the handshake | It also refuses a reconnection behind a backlog, and a VM's migration within one host. |
| A TCP keepalive | A socket that is shut down answers it. That had made every probe look useless. |

**Cost.** One round trip and the client's delayed acknowledgement, once per connection: that write took 49 to 56 ms on loopback. Later writes set one flag.

**Tests.** `NbdTransmissionTest.AbandonedFirstWrite*` and `ProbeOfAFirstWrite*`. By hand, a packet filter delayed the write and then only its FIN:
0.6 lost the newer data in 4 of 4 runs, and this change in none.

**What remains.** If the client keeps the connection open, or a TCP proxy acknowledges for it, the array's inputs equal those of a valid change of
connection. `test_a_retry_on_the_current_writer_*` shows that.
