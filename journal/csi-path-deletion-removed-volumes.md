# Staging a returning CSI volume removed the node's other volumes

**Found by** an independent model tester. Mounted file systems got EIO when a returning volume was staged just after a path had become live.

**Cause.** The plugin deleted the reconnecting path as soon as another one was `live`. A path is live before its scan, and Linux removes each device
that has no path left.

**Fix.** The path is deleted only if each of its other namespaces is on a live path, or a live path reports it as inactive. Sysfs cannot tell a revoked
namespace from an unscanned one, so the plugin sends Identify Namespace. I rejected the active namespace list, which the array can answer from an
outdated catalog. A path without a secret does not decide for one with a secret, because it does not get later grants.

**Regression.** A second tester got the same EIO on Linux 6.12 after `remove-secret --disable-authentication` and `add-secret`: the live path had a secret in
sysfs, but that was the removed one, so it reported two later grants as inactive. Only a path with the same secret now decides. In the middle of a rotation,
unstaging a detached volume therefore waits for the controller that is down.

**Cost.** Such a staging waits for the scan: 12 s with 60 volumes under emulation.

**Tests.** `test_a_path_is_deleted_only_after_a_live_path_has_scanned_its_granted_volumes` and `test_a_path_is_kept_if_the_live_path_cannot_confirm_a_revocation`.
