# An eviction for a spare stalled a drive group within the failure budget

**Found by** an independent model tester. A drive's local disk failed, and the leader evicted it. Two other drives died before the spare was assigned.
Five drives with working logs responded, and no write was accepted.

**Cause.** A cycle. A shard keeps a vacated slot vacant while the mark exists, the mark stayed whatever the obstacle, and the assignment needs 5 other members.

**Fix.** The leader removes the mark of a responding drive whose drive group has fewer than 5 other members, so the drive is admitted again.

**Cost.** That replacement starts again once the other drives are back. **Test.** `HealthTest.EvictionOfARunningDriveEndsOnceWritesNeedItsLog`.
