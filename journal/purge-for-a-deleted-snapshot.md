# A deleted volume was purged for the space of a deleted snapshot

- **Found by** an independent model tester.
- **Symptom.** At 84% fill, `snapshot delete` and then `volume delete` purged the volume at once, although the snapshot had held 31% of the pool.
  In a bucket outage the same happened at any time after the snapshot's deletion.
- **Cause.** Nothing credited a deleted snapshot while it waited for the copy of the catalog, or between its removal and the owner's next scan.
- **Fix.** Before an early purge, the leader waits until the deleted snapshots have left the catalog and the owners have reported. An owner that sees a
  dataset removed reports its whole family as released until a scan has counted it. Once writes wait, the leader waits only once and each owner
  for two scans, so a stream of deletions cannot postpone the purge for ever.
- **Rejected.** The bound of `DiscardCutoff` counts passes, and the removal of an empty snapshot starts none.
- **Tests.** `DeletionServiceTest.SnapshotThatWas*`, `.ContinuousSnapshotDeletions*`, `StoreSnapshotTest.RemovalCountsAsReleasedBeforeTheNextScan`.
- **Cost.** After the removal of a snapshot or clone, an early purge starts 3 s and up to two scans later. Each catalog change compares one fingerprint per family.
- **Not changed.** A deleted snapshot that a pending hold keeps is not credited, because writes would wait for hours.
