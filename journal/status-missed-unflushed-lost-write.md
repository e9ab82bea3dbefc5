# `status` missed a lost write until it was flushed

- **Found by** an independent model tester of the core.
- **Symptom.** After `force-takeover`, `status` was `healthy` for about 0.4 s while a block gave I/O errors. In a bucket outage it never named the volume.
- **Cause.** Only the scan of the flushed runs reported lost sectors.
- **Fix.** The replay collects the sectors of lost writes from the records' headers, and later records remove them. The shard's redundancy is
  pending until the headers are read.
- **Cost.** One look-up per record in a map that is normally empty, and 24 bytes per record that commits before the headers are read.
- **Test.** `LostRecordTest.StatusNamesTheVolumeWhileAnUnflushedLostWriteIsNotOverwritten`.

## After a shard moved

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After each move, `status` was `healthy` until the new owner had scanned the block map for the flushed lost write.
- **Fix.** The shard's redundancy is pending until that first scan ends.
- **Cost.** `status` is `degraded` during that scan, also for a shard with runs of format 1 or 2, which do not list their lost sectors.
- **Test.** `LostRecordTest.NewOwnerReportsNoCompleteResultBeforeItFindsAFlushedLostWrite`.
