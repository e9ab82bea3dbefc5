# Conditional writes waited for a limit only to be refused

**Found by** an independent model tester of the clients. A volume with a limit of 50 IOPS had 800 overlapping writes outstanding on an NBD
connection with a generation. After a takeover, none was acknowledged for 16 s.

**Cause.** Overlapping writes are [conditional](write-order-during-proof.md) on the owner's refusal version, and a new owner has another one.
After a refusal the router returns the association's backlog at once, but it did not if the refused write was conditional. So each write used a turn
of the limit to get its refusal, and the proven writes queued behind all of them.

**Fix.** The refusal of a conditional write also returns the waiting writes of that association and volume that expect the same version.
Either the owner's version already differed, or this refusal changed it, so the owner would refuse each of them. No write is admitted that
was not before. The longest stall was 0.09 s in three runs, with 998 or 999 writes in 20 s in place of 202.

**Cost.** One scan of the shard's waiting requests per refused conditional write whose flow has a backlog. It was not measured.

**Tests.** `ShardRouterTest.RefusalOfAConditionalWriteReturnsOnlyTheBacklogWithItsCondition` and
`tests/reproductions/clients/overlapping_backlog_stalls_after_takeover.py`.
