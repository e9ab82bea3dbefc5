# A CSI volume attached elsewhere before its detachment was in force

- **Found by** an independent model tester.
- **Symptom.** While the shard was stalled, a second node was attached, and a write of the first was applied afterwards.
- **Cause.** The plugin read only the hosts' grants, which a revocation leaves as soon as it is stored.
- **Fix.** Hosts list their `unconfirmed_revocations`, and an attachment repeats those of its volume before it grants.
- **Test.** `tests/cluster/test_csi_controller.py`, `test_a_volume_attaches_nowhere_else_until_its_detachment_is_in_force`.
