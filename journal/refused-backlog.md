# A backlog was refused piece by piece

**Found by** an independent model tester of the client protocols.

**Symptom.** After a controller failure, a host with 240 writes of 1 MiB got no acknowledgment for 11.5 s. Without a fault, none of
120 such writes on one path ended in 30 s while the host committed on its other path.

**Cause.** The whole backlog passed through the congestion window only to be refused for lack of a proof, and the proven writes
queued behind it. [An earlier fix](proof-behind-rate-limit.md) covered only limited volumes.

**Fix.** One refusal returns every waiting write of that association and volume that lacks the current token. In one run each, the
stall was 1.5 s, and the 120 writes ended in 5.8 s.

**Cost.** A refusal with a backlog scans the router's flows. Two paths still take turns by piece.

**Test.** `ShardRouterTest.OneRefusalReturnsAnUnlimitedBacklogExceptItsProvenWrites`.
