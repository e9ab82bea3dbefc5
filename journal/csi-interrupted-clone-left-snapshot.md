# An interrupted CSI clone left its snapshot

**Found by** an independent model tester. `csi-clone-DIGEST` stayed on the source if the request was never repeated.

**Cause.** Only a repetition deleted it, and CSI has no call that cancels a creation.

**Fix.** Every 10 minutes the controller service deletes the temporary snapshots that it also listed the last time. Comparing creation times would depend on
two machines' clocks. A repeated request never reuses such a snapshot, so the deletion cannot affect it.

**Regression.** A second tester found that this also deleted a snapshot that a user had granted to a host, and that a locked one ended every run before
the later snapshots. Both are now skipped (`test_a_clone_snapshot_is_kept_while_it_is_locked_or_granted`).

**Cost.** One listing of the snapshots every 10 minutes.

**Test.** `test_the_snapshot_of_an_abandoned_clone_is_deleted`.
