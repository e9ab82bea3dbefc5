# After a shard had moved, `status` was briefly `healthy` although a hold had lost objects

- **Found by** an independent model tester of the operator's tools. `status --wait-until-healthy` exited with 0 after a drain and resume.
- **Cause.** `ShardHolds::Entry::is_damaged` starts false at each new owner, and `status` showed nothing until the first audit had ended. A second hold
  could wait a whole audit interval for its first one.
- **Fix.** An owner reports the inherited holds that it has not audited, and audits each as soon as it is loaded. `status` is `degraded` meanwhile.
- **Cost.** With a hold, `healthy` follows a move only after one listing of the shard's objects. The shard's status message has one more field.
- **Test.** `tests/reproductions/restore/healthy_with_damaged_hold_after_move.py`.
