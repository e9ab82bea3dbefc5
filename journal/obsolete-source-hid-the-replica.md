# A leftover `[restore_source]` hid the replica

- **Found by** an independent model tester. After the loss of a region, the restore took the array that an earlier restore had come from.
- **Cause.** "The replica is never newer" holds only for the bucket in which the array has served.
- **Fix.** The replica is always searched, and `replica_relevance.cpp` alone decides whether it counts.
- **Rejected.** Treating it like any bucket: a replica that is down would fail every restore, the source that it keeps after a regional restore
  would need `--array-id` for ever, and an older point of it would silently replace a manifest that the first bucket has lost.
- **Order.** The replica is read first. Otherwise that of a running array can be ahead of what was read of the first bucket.
- **Tests.** `BucketSelectionTest.ObsoleteSource*`, `ReplicaIsPreferred*` and `SourceInTheReplica*`.
