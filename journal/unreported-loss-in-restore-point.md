# The loss of an object that only the newest restore point needed was not reported

- **Found by** the simulator, and listed by an independent model tester.
- **Cause.** The drives audit only live segments. With a long `store.flush_age`, a restore point can need dead ones for hours.
- **Fix.** While a restore point outlasts a shard's checkpoint for an audit interval, that shard's owner lists its dead segments. After a
  loss, the leader reports `degraded` and publishes a new restore point.
- **Rejected.** Replacing every restore point that has dead segments: each merge would flush all shards, whatever `store.flush_age` is.
- **Cost.** None with the default settings. Otherwise one listing per changed shard and interval, as for a hold.
- **Test.** `RestorePointTest.LossOfAnObjectThatIsNoLongerLiveIsReportedUntilTheRestorePointIsReplaced`.
