# `drive can-stop` ignored the upload backlog

- **Found by** an independent model tester.
- **Symptom.** With 2 failed local disks and a backlog, it allowed the stop of a third drive. The shard then replayed its log.
- **Cause.** A drive that reached the bucket counted as able to read all its strips.
- **Fix.** While a shard has a backlog, only complete local disks count. `ShardStatus` has the new wire field `has_local_checkpoint`, because a backlog of merges has no unuploaded writes.
- **Test.** `NoThirdDriveCanStopWhileTheBucketLacksTheBacklog`.
- **Cost.** None.
