# A new leader moved a log before its shard had an owner

- **Found by** an independent model tester, as a lead.
- **Symptom.** After a controller failure during an expansion, on log devices with 300 ms writes, one shard stayed offline after
  the others served.
- **Cause.** The first move began one heartbeat interval after the election. It cancelled the takeover, and could not succeed with
  unflushed records.
- **Fix.** A log moves only while its shard has an owner.
- **Cost.** One status collection per heartbeat interval while a move is due.
- **Test.** `TopologyTest.NewLeaderServesAShardBeforeItMovesItsLog`.
