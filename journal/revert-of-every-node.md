# A revert of every node is not detected

- **Found by** the project's own documents. **Not fixable.**
- **Symptom.** Every VM returns to a snapshot, and nothing was flushed since. The array serves without the later acknowledged writes.
- **Cause.** In one run, the power fails just after the snapshots. In another, a write is acknowledged and every VM is then reverted. Both leave
  the same log devices, controllers without state, and the same bucket. The first must start, so the second does too.
- **Rejected.** Only the bucket could tell them apart, and only if each acknowledgment waited for it.
- **Test.** `OldLogTest.RevertOfEveryNodeWithoutALaterFlushIsNotDetected` expects the failure.
