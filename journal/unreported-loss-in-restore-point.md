# The loss of an object that only the newest restore point needed was not reported

- **Found by** the simulator, and listed by an independent model tester.
- **Cause.** The drives audit only live segments. With a long `store.flush_age`, a restore point can need dead ones for hours.
- **Fix.** While a restore point outlasts a shard's checkpoint for an audit interval, that shard's owner lists its dead segments. After a
  loss, the leader reports `degraded` and publishes a new restore point.
- **Follow-up.** In seed 13 of `StoreSettingsTest`, the bucket lost the newest manifest during a failover, and the new leader accepted an earlier one.
  An owner that knows of the later one now reports its absence. A new owner's first audit came only after 60 s, so its first two intervals are now 10 s.
  If every owner has changed too, only the next restore point replaces the lost one.
- **Rejected.** Replacing every restore point that has dead segments: each merge would flush all shards, whatever `store.flush_age` is.
- **Cost.** None with the default settings. Otherwise one listing per changed shard and interval, as for a hold.
- **Test.** `RestorePointTest.LossOfAnObjectThatIsNoLongerLiveIsReportedUntilTheRestorePointIsReplaced`.
