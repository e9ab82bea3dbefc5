# Drives on old log devices were members at once

- **Found by** an independent model tester of takeover.
- **Symptom.** After a power cut with two old log devices, `status` allowed two more losses, which lost acknowledged writes.
- **Cause.** Restarted drives stand for members without the flush of an admission. The simulator hid it, because its own
  budget waited for that flush.
- **Fix.** If a committed record has fewer than 4 holders, takeover records the restarted drives that lack it in the root.
  `status`, `can-stop` and `replace` count them as failed until it is flushed. The simulator now reads the same field.
- **Cost.** A drive that was never sent the record cannot be told from an old one, so the budget can be understated until then.
- **Tests.** `old_log_member_after_power_cut.py`, `OldLogTest.OldDeviceUsesTheFailureBudgetUntilItsMissingRecordsAreFlushed`.
