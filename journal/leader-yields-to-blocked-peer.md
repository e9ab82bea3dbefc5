# In a constant partition, the leader stands by again and again

- **Found by** an independent model tester of failover. Open; no fix was tried.
- **Symptom.** The leader lacked its peer, one drive of drive group 0 and three of drive group 1. The peer lacked two other drives of drive
  group 0, and the first one restarted. There were 8 to 11 views in 30 s, and a volume of drive group 0 took no write for 23 to 25 s of them.
- **Cause, by reading.** `Coordinator::should_yield_to_peer` yields to an eligible peer without a backoff. Eligibility counts reachable drives,
  not members, so the peer fails to acquire the catalog, and is eligible again after two failure timeouts.
- **Test.** `leader_yields_repeatedly_to_blocked_peer.py`, an expected failure.
