# A write before an NBD disconnect was dropped if its client closed during a change of worker

- Found by: an independent model tester of the clients.
- Symptom: a client sent a write and `NBD_CMD_DISC`, and closed its socket, while the connection waited to change its worker. The write was
  neither executed nor acknowledged.
- Cause: the replies to earlier writes provoked a reset. A failed stream cannot be detached, so the move discarded the unread input.
- Fix: a connection stays on its worker once its client has closed or its input ends with `NBD_CMD_DISC`.
- Cost: its last requests cross between threads.
- Test: `tests/reproductions/clients/disconnect_and_close_during_worker_change_drops_writes.py`.
