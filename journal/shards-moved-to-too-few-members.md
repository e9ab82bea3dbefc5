# Shards moved to a controller that could not acquire them

**Found by** the simulator, once it partitioned both controllers at a time.

**Symptom.** Each controller reached 5 drives. The shards moved to controller 0, of whose drives one had restarted and was not a member.
One shard stayed offline for the rest of the partition, although controller 1 reached 5 members.

**Cause.** [Placement](stalled-drive-group.md) counted drives, and moved shards again only to a controller that reached more.

**Fix.** The leader remembers the set of drives with which a shard waited for unreachable ones, and prefers a controller that
reaches 5 drives, of which one is outside that set. If both sets prove insufficient, the shards stay.

**Cost.** The first move is still made, so the stall includes its takeover timeout.

**Test.** `PartialPartitionTest.ShardsLeaveTheControllerThatReachesTooFewMembers`.
