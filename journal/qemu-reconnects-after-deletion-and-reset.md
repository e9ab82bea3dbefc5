# An idle QEMU client of a deleted volume reconnects after its controller resets (open)

- Found by: an independent model tester of the clients.
- Symptom: after its controller is restarted or deposed, QEMU writes to the next volume of the same name.
- Cause, from reading: QEMU reads the `ESHUTDOWN` reply only after a successful send. After a reset the send fails, and it reconnects.
- Fix: none has been attempted. The reconnection has the handshake of a new client, so refusing it would also refuse that host's
  clients of the new volume.
- Test: `tests/reproductions/clients/qemu_reconnects_after_deletion_and_reset.py`, an expected failure.
