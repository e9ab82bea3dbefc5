# A write before NBD_CMD_DISC is dropped if it moves its connection

- Found by: an independent model tester of the clients.
- Symptom: an idle connection whose shard has changed workers sends a write and `NBD_CMD_DISC`. The write is not executed or acknowledged.
- Cause, from reading: `move_to` clears `is_open_`, so `consume_input` skips `set_half_close_allowed`, and the end of the stream fails
  the detachment.
- Fix: `consume_input` also allows the half close of a moving connection. No known cost.
- Test: `tests/reproductions/clients/disconnect_after_worker_change_drops_write.py`.
