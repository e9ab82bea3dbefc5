# An undelete restored the grant of a detached CSI node

- **Found by** an independent model tester.
- **Symptom.** A volume was deleted on the array, detached and undeleted. The node could write again.
- **Cause.** The detachment found no volume and succeeded, but a deleted volume keeps its grants.
- **Fix.** The plugin revokes by WWID, which the array resolves among deleted volumes too. A revocation by name would also affect a later
  volume of that name.
- **Test.** `tests/cluster/test_csi_controller.py`, `test_the_detachment_of_a_deleted_volume_outlasts_an_undelete`.
