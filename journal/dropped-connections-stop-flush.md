# Silently dropped connections stopped flush for 30 s

- **Found by** an independent model tester.
- **Symptom.** After a failback over connections whose firewall state was lost, no segment was flushed for 30 s.
- **Cause.** The links that store strips during a bucket outage carry no heartbeat, and their calls time out after 30 s unless half of the drives answer.
- **Fix.** While a call is pending, a bulk link reads TCP's byte counts once a second. If they have not changed it sends a frame without effect,
  and it closes if nothing is acknowledged for 3 s more.
- **Rejected.** A shorter timeout would fail every attempt on a slow link. A query before each store misses a drop during the transfer.
- **Cost.** One system call per second and busy bulk link.
- **Tests.** `LocalSegmentsTest.StoreOnSilentlyDroppedConnectionsFailsSoonAndItsRetrySucceeds`, and the one after it.
