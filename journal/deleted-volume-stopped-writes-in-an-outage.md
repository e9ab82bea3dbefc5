# In a bucket outage, the space of a deleted volume stopped all writes

- **Found by** an independent model tester.
- **Symptom.** Existing volumes held 21% of the pool and a deleted one 58%. After 6% of new data in an outage, every write waited, with the logs 16% full.
- **Cause.** Writes to a full pool wait for the purge, which waits for the copy of the catalog.
- **Fix.** While the bucket is lost or a shard has a local checkpoint, `StatusCollector` gives the stores the live bytes that the purge will leave.
  The existing rules then apply: flush stops when the local disks are full, and writes continue in the logs.
- **Rejected.** Admitting every write that waits for a purge: the deletion of an empty volume would then let a full pool grow by the size of the logs.
- **Test.** `DeletionServiceTest.WritesDoNotWaitForAPurgeThatNeedsTheBucket`.
- **Cost.** The drop follows the outage's writes in the log, so they are flushed before the space is free, and can overflow the local disks until then.
- **Not changed.** Writes still wait if the pool is full without the deleted volumes, or if `drive.data_capacity` was lowered.
