# An idle QEMU client of a deleted volume reconnects after its controller resets (open for a restart)

- Found by: an independent model tester of the clients.
- Symptom: after its controller is restarted or deposed, QEMU writes to the next volume of the same name.
- Cause, from reading: QEMU reads the `ESHUTDOWN` reply only after a successful send. After a reset the send fails, and it reconnects.
- Fix, for a deposition: the connection outlasts the reset of the clients, unless it has unsent replies. It submits and sends nothing more.
- Cost: none known.
- What remains: a restart closes the socket. The reconnection has the handshake of a new client, so refusing it would also refuse that
  host's clients of the new volume.
- Tests: the case `delete depose` of `test_qemu_does_not_write_into_a_new_volume_of_the_same_name`.
  `tests/reproductions/clients/qemu_reconnects_after_deletion_and_reset.py` is an expected failure for a restart.
