# Load balancing kept a hold pending

- **Found by** the simulator: seed 55840 of `12f246a`.
- **Symptom.** A hold was still pending 60 s after the last fault.
- **Cause.** A new owner starts the shard's part of a hold again: a flush, the map's footers and a listing. That took 3 to 7 s, and the
  balancers moved the shard every 1 to 10 s.
- **Fix.** Neither balancer moves a shard that has not taken a pending hold.
- **Cost.** Such a shard's load stays where it is, for hours on a large array. The other shards still move.
- **Tests.** `BalanceTest.ShardKeepsItsWorkerUntilItHasTakenAPendingHold` and `ShardKeepsItsControllerUntilItHasTakenAPendingHold`.
