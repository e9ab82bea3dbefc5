# Shards moved to a controller that could not acquire them

**Found by** the simulator, once it partitioned both controllers at a time.

**Symptom.** Each controller reached 5 drives. The shards moved to controller 0, of whose drives one had restarted and was not a member.
One shard stayed offline for the rest of the partition, although controller 1 reached 5 members.

**Cause.** [Placement](stalled-drive-group.md) counted drives, and moved shards again only to a controller that reached more.

**Fix.** The leader remembers the set of drives with which a shard waited for unreachable ones, and prefers a controller that
reaches 5 drives, of which one is outside that set. If both sets prove insufficient, the shards stay.

An independent model tester of this fix showed the same stall without the peer link, where the election compared counts too. A leader whose
shard waits for drives that only its peer reaches now stands by. For a data shard it does so once per partition, because that resets its clients.
The simulator also found it for a catalog that its leader still owned with 3 members.

**Cost.** The first move is still made, so the stall includes its takeover timeout.

**Tests.** `PartialPartitionTest`.
