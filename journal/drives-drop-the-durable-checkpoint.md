# Drives dropped strips that the durable checkpoint needed

- **Found by** an independent model tester in three forms. The first was a known issue.
- **Symptoms.** (1) After an outage that ended with an emptied bucket, and the loss of the backlog on 3 local disks, older data was unreadable.
  (2) With many snapshots the root omitted the local checkpoint, and reads waited for the bucket after a takeover.
  (3) The source of a restore was released while the durable checkpoint needed its strips.
- **Cause.** The live sets followed the local checkpoint, which is only a hint.
- **Fix.** `SupersededSegments` lists what the durable checkpoint and the queued ones hold beyond the local one. The live sets include these segments, and the deleter
  counts them as stored. A new owner loads the durable footers in the background, and sends partial sets until then. The source is released only without a backlog.
- **Tests.** `LiveDataMonitor` no longer exempts local checkpoints, in any run. `OldDataSurvivesAnEmptiedBucketAndALostBacklog`,
  `FullLocalDisksStopFlushAndKeepTheDurableCheckpoint`, and the mutation test `KeepStripsOfDurableCheckpoint`. Forms 2 and 3 were rerun on real processes only.
- **Cost.** In an outage, collection frees only what was written during it. A pool in steady state is about 92% full, so flush soon stops, and writes continue in the
  log. A takeover then has to index that backlog. Outside an outage the list is empty.
- **What failed.** Partial sets alone did not protect a durable checkpoint whose footers were not loaded yet: a drive still applies their explicit removals. The stricter
  monitor found that in 1 of 48 seeds. The list now keeps every released segment until then (`SupersededSegmentsTest`).
- **Rejected by reasoning.** Dropping the segments once the disks are full: that keeps the loss in long outages. Halving each checkpoint's list of snapshots: it would
  hide damaged snapshots, and the root can also omit the local checkpoint after an unrepaired tail.
