# In a constant partition, the leader stands by again and again

- **Found by** an independent model tester of failover.
- **Symptom.** The leader lacked its peer, one drive of drive group 0 and three of drive group 1. The peer lacked two other drives of drive
  group 0, and the first one restarted. There were 8 to 11 views in 30 s, and a volume of drive group 0 took no write for 23 to 25 s of them.
- **Cause.** A leader that lacks a drive group yields to an eligible peer. Eligibility counted reachable drives, not members. The peer failed to
  acquire the catalog, and disregarded that failure as soon as the leader was active again. The simulator showed the same with a working peer link.
- **Fix.** `Takeover` remembers the drive processes of an attempt that found too few members. While its peer is active, the controller stays
  ineligible until another drive process responds, or a non-member reports a later catalog epoch, as it does once it is admitted. It still follows
  an eligible leader.
- **A second cause.** Of two ineligible controllers, the election preferred the one with more drives, and then controller 0, even if its takeover
  kept failing. It now first prefers one that can serve some drive group.
- **Rejected, not built.** A backoff still interrupts the clients, and delays a peer that has become able to serve. One attempt per set of
  reachable drives misses the admission of a drive that both controllers reach.
- **Cost.** The leader still yields once, which stalls every volume until the peer's takeover has timed out. In 1,000 simulated variations of these
  faults, more shards had a stable owner than before in 213, and fewer in none.
- **Tests.** `BlockedPeerTest`, `PartialPartitionTest.ControllerWithFiveCatalogMembersLeadsAlthoughItsPeerReachesMoreDrives` and
  `leader_yields_repeatedly_to_blocked_peer.py`.
