# Unstaging a detached CSI volume hung while a controller was down

**Found by** an independent model tester. After a forced detachment, `NodeUnstageVolume` blocked in `syncfs` until the controller returned, and each
staging of the volume got `ABORTED`.

**Cause.** The reconnecting path kept the revoked namespace and queued its I/O. Only staging replaced such a path.

**Fix.** While a node call does I/O on a volume, a thread checks twice a second whether a reconnecting path keeps the device although a live path reports
its namespace as inactive. It then replaces that path, under the rule of [staging](csi-path-deletion-removed-volumes.md), with the options from sysfs.
One check before the sync would miss a revocation or a failure during it.

**Cost.** One thread per call. It sends no command unless a path is reconnecting.

**Test.** `test_unstaging_ends_a_sync_that_a_reconnecting_path_blocks`. On Linux 6.12 the tester's unstaging now takes 2 s.
