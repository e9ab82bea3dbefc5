# In an outage, snapshots of one volume gave another ENOSPC

- **Found by** an independent model tester.
- **Symptom.** `live_bytes` grew with each snapshot of another volume of the shard.
- **Cause.** Merges pruned with the version tree of the pending restore point, and kept every generation that it did not know.
- **Fix.** A capture's tree applies only until its checkpoint is queued. Its runs are then fixed, so later merges cannot affect it.
- **Test.** `SnapshotsOfAnotherVolumeKeepNoBlocksWhileARestorePointIsPending`.
- **Cost.** None.
