# A published CSI device file reached another volume

- **Found by** the developers, and listed as a known issue.
- **Symptom.** After a forced detachment from a running node, the published file read and wrote the next volume that the node got.
- **Cause.** The file is a device number, which Linux reuses once the revoked device has no user.
- **Fix.** A block volume is published as a linear device-mapper device, one for each NVMe device. It keeps both numbers until unstaging,
  and fails all I/O after a revocation.
- **Test.** `test_csi_node.py::test_a_published_device_serves_only_the_current_data_of_its_volume`.
- **Rejected by reasoning.** Publishing the NVMe device while something else keeps it open: its page cache would then outlive each close,
  and serve old data of a shared volume. A descriptor in the plugin does not survive its restart. A loop device passes no reservation
  commands.
- **Cost.** The module `dm-mod`, and one remapping per request on the node, not measured. The device grows only at NodeExpandVolume or the
  next publication.
