# The CSI plugin could not detach a deleted volume through 0.6

**Found by** an independent model tester. The plugin revoked by WWID, which 0.6 refuses as an unknown field.

**Fix.** With 0.6 it finds the deleted volume by the id at the end of its WWID, and revokes by name. If the host has another volume of that name, which 0.6
would revoke too, the call moves to the other controller, and fails if that also runs 0.6.

**Test.** `test_csi_plugin_detaches_a_deleted_volume_through_the_previous_release`.
