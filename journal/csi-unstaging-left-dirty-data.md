# CSI unstaging left closed files unwritten

- **Found by** an independent model tester.
- **Symptom.** Files from the last 30 s before a clean move of a pod were absent.
- **Cause.** `umount` writes nothing while another mount namespace has the file system, and the detachment then revoked the grant.
- **Fix.** Unstaging first syncs the file system.
- **What failed.** A sync before each unmount. An independent model tester found that unpublishing then hung while the array was unreachable.
- **Test.** `test_csi_node.py::test_unstaging_writes_the_files_of_a_file_system_that_stays_mounted`.
