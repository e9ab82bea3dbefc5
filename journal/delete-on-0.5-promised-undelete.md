# `volume delete` on a 0.5 array promised an undeletion

- **Found by** an independent model tester.
- **Symptom.** The command destroyed the volume, and said that it could be undeleted.
- **Cause.** 0.5 ignores `purge=false`, and the program printed its text regardless.
- **Fix.** Without `--purge`, the command reads the status first, and refuses such an array.
- **Cost.** One more status request per deletion.
- **Tests.** `test_upgrade_check.py::test_volume_delete_on_0_5_needs_purge`.
