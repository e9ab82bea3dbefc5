# A reset NBD connection stayed open and blocked overlapping writes

- Found by: an independent model tester of NBD.
- Symptom: a plain NBD client reset its connection with writes outstanding. Within 30 resets per client, later writes to that range hung
  indefinitely, on both controllers if a piece had been forwarded. The status was `healthy`.
- Cause: a multishot receive that takes the last input after a reset does not run again, so it never reports the error. The connection
  stayed open with its receive in flight. Its `CloseMonitor` reported the reset, so its writes waited for a close that never came.
- Fix: each client connection polls for a reset. The poll replaces the multishot receive with single receives, which deliver the remaining
  input and then the error. Links between nodes need no poll, because their next heartbeat fails.
- Cost: one pending poll per client connection. Not measured.
- Tests: `TcpNetworkTest.AGatedConnectionReportsAResetThatArrivesWithInput` and
  `tests/reproductions/clients/reset_connection_blocks_overlapping_writes.py`.
