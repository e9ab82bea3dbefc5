# A small CSI ext4 volume lost a synced file

- **Found by** an independent model tester.
- **Symptom.** A volume was created with 5 MiB. After its node was lost, a synced file had another file's bytes.
- **Cause.** `mkfs.ext4` omits the journal below 8 MiB, and staging mounted the unchecked file system.
- **Fix.** A new volume gets at least 16 MiB. Staging runs `e2fsck -p` on an unclean ext4 without a journal.
- **What failed.** The first minimum, 1 MiB, only made `mkfs.ext4` succeed.
  The first check also ran on a file system that was still mounted elsewhere. An independent model tester found that `e2fsck` then failed the staging.
- **Test.** `test_csi_node.py::test_ext4_without_a_journal_is_repaired_after_the_loss_of_its_node`.
