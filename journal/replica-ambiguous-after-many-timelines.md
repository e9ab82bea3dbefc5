# A replica is ambiguous after 120 timelines without a copy (open)

- **Found by** an independent model tester. After 125 holds during an outage of the replica, a restore from it needs `--timeline`. No data is lost.
- **Cause.** A root records 120 timelines, so the replica's manifests cannot be joined across the gap.
- **Not fixed.** Taking a manifest from before the recorded ancestry for an ancestor would silently select a discarded fork that made 120 holds.
  Keeping the replica's last timeline in the root needs a format that can record a gap.
- **Test.** `BucketSelectionTest.ExpectedFailureReplicaIsUnambiguousAfterManyHoldsWithoutACopy`.
