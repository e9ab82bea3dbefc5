# CSI could not clone or delete while a controller was silent

- **Found by** an independent model tester.
- **Symptom.** Those calls failed with FAILED_PRECONDITION until it returned.
- **Cause.** The array refuses an unforced deletion while a controller does not report its clients.
- **Fix.** The plugin forces a deletion if no affected object has a grant or a known client. The rule of the array is unchanged, because it
  protects loopback clients, which need no grant.
- **Test.** `tests/cluster/test_csi_controller.py`, `test_volumes_are_cloned_and_deleted_while_a_controller_is_silent`.
