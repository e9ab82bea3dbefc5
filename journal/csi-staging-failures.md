# Four reasons why a CSI volume never staged

- **Found by** an independent model tester.
- **Symptom.** A controller's `host` was a DNS name; the kernel had no parameter `nvme_core.multipath`; the node got a secret after the
  attachment; or an XFS volume had under 300 MiB.
- **Cause.** The kernel resolves no names; RHEL 10 always enables multipath; the publish context dates from the attachment; `mkfs.xfs` has
  that minimum.
- **Fix.** Each connection attempt resolves the name and reads the secret file. The parameter `iopolicy` also proves multipath. A new volume
  gets the minimum size of its file system, or OUT_OF_RANGE.
- **Test.** `tests/cluster/test_csi_paths.py`, with files in place of the kernel, and `test_the_smallest_volume_can_be_formatted`. RHEL 10
  has not been run.
