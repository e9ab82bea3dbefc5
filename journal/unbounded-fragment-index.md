# A drive's index can exceed the size of its log

- **Found by** a model's review of the code. [Fixed later](log-index-exceeded-memory.md), which replaced the test below.
- **Symptom.** A 16 GiB log full of discards needs 19 GB of index entries (computed).
- **Cause.** An entry takes 80 bytes, and the smallest fragment 72.
- **Reverted attempt.** [A limit of 3 million records](takeover-of-many-small-records.md) halted writes in a plain bucket outage.
- **Rejected attempt, by reasoning.** A patch counted each indexed fragment as at least 320 bytes of the log's fill. That shortens a tolerable bucket
  outage up to 4.4 times for discards and very compressible writes, and still gives no bound. While one shard pins the tail, the others' flushed
  fragments stay in the ring, and a restart indexes all of them, because the drive does not know whether its root has committed.
- **Test.** `LogRecoveryTest.ExpectedFailureIndexOfAFullLogIsSmallerThanTheLog`.
