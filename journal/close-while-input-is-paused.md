# A close during paused input

**Found by:** independent model testers of the clients.

**Symptom:** A killed NBD client with over 32 MiB outstanding kept writing, over newer data.

**Cause:** A paused connection has no receive in flight, and its poll ignored the peer's close.

**Fix:** After the close the rest of the input is received. It is discarded unless it ends with `NBD_CMD_DISC`.

**Failed attempts:** The first fix also recorded the end of the input before the requests that precede `NBD_CMD_DISC` were delivered. Their reads
then stalled for 5 s, and a change of worker dropped their writes. That end is now received again afterwards.

**Open:** A close that waits in the client's kernel behind a full socket does not arrive. The array sees the same packets as from a live
client, until it sends a reply. Generations prevent the overwrite.

**Cost:** A closed connection's remaining input is received into memory. Not measured.

**Tests:** `test_a_close_behind_a_write_that_waits_for_memory_is_noticed`, and in `tests/reproductions/clients`: `reads_before_disconnect_stall.py`,
`writes_before_disconnect_dropped_by_worker_change.py`, and the expected failure `close_behind_full_socket_is_unnoticed.py`.
