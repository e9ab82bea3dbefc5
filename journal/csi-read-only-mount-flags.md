# A read-only CSI publication dropped mount flags

- **Found by** an independent model tester.
- **Symptom.** It lacked `noexec`, `nosuid` and `nodev`.
- **Cause.** `mount -o bind,ro` remounts with only the given flags.
- **Fix.** The plugin repeats those of the staging mount.
- **Test.** `test_csi_node.py::test_file_systems_are_published_expanded_and_cloned`.
