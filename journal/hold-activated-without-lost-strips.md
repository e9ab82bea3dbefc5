# A hold became active although the bucket had lost its strips

- **Found by** the project's own list of known issues, and confirmed in the simulator.
- **Symptom.** Shard 0 took a hold and collected the held segment, whose objects then vanished while shard 1 was still busy. The hold became active,
  and a restore from it was refused as lacking data.
- **Cause.** The leader relied on each owner's last audit, which is up to 30 s old, or 80 minutes for a shard of 5 TB. It did not wait for a
  new owner's first audit either.
- **Fix.** An owner polls the prefix of a pending hold until every shard has a root there, and then audits it again. The leader activates the hold only
  once every owner has completed such an audit. If one finds a loss, the shards take the hold again. The balancers do not move a shard during that audit,
  which could [keep the hold pending](balancing-starved-a-hold.md), but still move one that waits for other shards.
- **Cost.** One more listing of each shard's strips per hold. A waiting owner sends a LIST every 1 to 2 s, and the leader rereads the held roots every
  100 ms during the final audits. The shard's status message has one more field.
- **Limit.** No check is [atomic with the activation](delayed-activation-outlived-its-audits.md). A loss after a shard's final listing is reported by `status`, like one just after the activation.
- **Rejected.** A check by the leader would need the block maps, and ranged reads do not pass its relay through the follower.
- **Test.** `HoldTest.PendingHoldIsTakenAgainIfTheBucketLosesStripsAfterAnAudit`. Its three runs without a takeover fail without the fix.
