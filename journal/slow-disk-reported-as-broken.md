# A slow local disk was reported as broken

- **Found by** a review of the code.
- **Symptom.** During the refill of a disk that wrote 2 strips per second, the drive reported that it cannot write. After one write of 8 s, the report
  stayed on an idle drive that lacked nothing.
- **Cause.** [The 5 s timeout](hung-local-disks-stalled-flush.md) includes the wait behind up to 64 other writes. A result after the timeout was discarded.
- **Fix.** A timeout is reported only if the disk has completed no change for 5 s, and a late result replaces the report.
- **Rejected by reasoning.** Extending the timeout while the disk makes progress would make flush wait behind the whole queue of a refill.
- **Cost.** A disk on which one write hangs is reported up to 5 s later.
- **Tests.** `Refill.SlowDiskWhoseQueueExceedsTheTimeoutReportsNoWriteError` and `WriteThatSucceedsAfterItsTimeoutClearsTheWriteError`.
