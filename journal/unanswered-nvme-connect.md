# Linux hosts stayed stalled after a long outage

**Found by** an independent model tester of the client protocols. After an outage of 55 s, Linux 6.1 and 6.12 resumed 39 s
after the array did.

**Cause.** A Connect waits for a confirmed catalog, and the handshake timeout reset its connection. Linux ignores a reset
while it connects, and waits 60 s for the completion.

**Fix.** At the timeout the Connect completes with Controller Busy, which Linux retries after its reconnect delay. So
does a waiting Connect when its controller stands by. A process that is killed can send no completion; that delays only its own
path.

**Cost.** None.

**Tests.** `NvmeIoTest.ConnectWithoutACatalogGetsARetryableCompletion` and
`ResetCompletesAWaitingConnectAndCreatesNoAssociation`, and
`tests/reproductions/clients/linux_stall_after_handshake_timeout.py`.
