# An undeletion took reserved space

- **Found by** an independent model tester.
- **Symptom.** A volume got ENOSPC after 224 MiB of a reservation of 480 MiB.
- **Cause.** A deleted volume's data does not count against a new reservation, and the undeletion checked only its own.
- **Fix.** The undeletion is refused if it does not fit beside the unused reservations. The error names them, and the size to free.
- **Rejected.** `--force`: lowering the reservation has the same effect, and leaves no promise that the array cannot keep.
- **Cost.** One copy of the catalog per undeletion.
- **Tests.** `VolumeDeletionTest.UndeletionIsRefusedOnlyIfItTakesReservedSpace`.
