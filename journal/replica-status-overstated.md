# `status` overstated the replica

- **Found by** an independent model tester.
- **Symptom.** It was silent about a leader without `[replica]`, counted archived objects, named an oldest restore point whose strips were
  lost, and kept the restore point of a previous bucket.
- **Cause.** Each controller knew only its own file; listings ignored the storage class; only the newest restore point was checked; and the
  progress that a follower inherits did not name its bucket.
- **Fix.** Controllers report the setting, and remember their peer's. Archived objects count as lost and are copied again. The sweep also
  counts the oldest point's strips, and otherwise reports the newest as the oldest. A controller ignores the progress of another bucket.
- **Test.** Four cases of `ReplicaTest`.
- **Limit.** A listing does not show the archive tiers of Intelligent-Tiering. A leader that starts without `[replica]` while its peer is
  down warns only once the peer returns.
