# A hold became active although the bucket had lost one of its roots

- **Found by** an independent model tester of restore. One shard's held root was deleted 12 s before the last shard took the hold.
  `array hold` exited with 0, and `verify --bucket-only --hold` reported missing data.
- **Cause.** The leader relied on the owners' audits, which are at least 30 s apart.
- **Fix.** The leader reads every held root before it activates a hold, and makes the shards take the hold again if one is absent or corrupt.
  [Lost strips](hold-activated-without-lost-strips.md) needed another fix.
- **Cost.** One listing and one GET per shard for each hold.
- **Test.** `test_a_hold_is_not_activated_without_a_root_that_vanished_after_its_audit`.
