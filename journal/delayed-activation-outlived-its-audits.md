# A delayed activation relied on old audits (narrowed, still open)

- **Found by** an independent model tester of holds, on real processes.
- **Symptom.** Shard 2's final audit failed for 11 s. Meanwhile the bucket lost held strips of shard 0, whose final audit had ended. `array hold` exited
  with 0, and `verify --bucket-only --hold` reported missing data.
- **Cause.** The result of a [final audit](hold-activated-without-lost-strips.md) never expires. Another shard's audit or the catalog's upload can delay
  the activation. So can a shard whose earlier owner uploaded a root without recording it: that root starts the others' final audits early.
- **Change.** Owners [repeat the final audit](failed-final-audit-delayed-a-hold.md) while the hold is pending. The pause between two audits is at most
  30 s, where it was 80 minutes for a shard of 5 TB.
- **Why the window cannot be closed.** The listing is a request to the bucket, and the activation is a commit on the log devices. No transaction covers
  both. Take two runs that differ only in a deletion just after the last listing. Every node gets the same replies in both, so both activate the hold.
  Another listing only moves that moment.
- **Rejected.** An expiry of audits needs the listings of all shards to end within it, which can keep the hold of a large array pending forever.
- **Tests.** `HoldTest.AuditsRepeatIfAnUnrecordedRootStartedThemEarly` fails without the change. `delayed_audit_activates_damaged_hold.py` is an
  expected failure, and showed the remaining window in 3 of 3 runs.
