# A close during paused input

**Found by:** independent model testers of the clients.

**Symptom:** A killed NBD client with over 32 MiB outstanding kept writing, over newer data.

**Cause:** A paused connection has no receive in flight, and its poll ignored the peer's close.

**Fix:** After the close the rest of the input is received. It is discarded unless it ends with `NBD_CMD_DISC`.

**Failed attempts:** The first fix also recorded the end of the input before the requests that precede `NBD_CMD_DISC` were delivered. Their reads
then stalled for 5 s, and a change of worker dropped their writes. That end is now received again afterwards.

**A close behind a full socket** waits in the client's kernel. The array sees the same packets as from a live client until it sends
data, which a closed socket answers with a reset. So a paused NBD connection sends the first 7 bytes of its next reply early, which all
simple replies share: one each after 1, 3, 7 and up to 127 s. The cost is that a read with a structured reply cannot start until that reply is complete.

**Open:** The write runs until the next such byte or reply. There is none while a structured reply is due, whose first byte differs. NBD
has no message without effect. Before that byte, a closed client and a live one that waits for its write send the same packets.
Generations prevent the overwrite.

**Tests:** `test_a_close_behind_a_write_that_waits_for_memory_is_noticed`, and in `tests/reproductions/clients`: `reads_before_disconnect_stall.py`,
`writes_before_disconnect_dropped_by_worker_change.py`, and `close_behind_full_socket_is_unnoticed.py`. The expected failure is
`test_a_write_stops_as_soon_as_its_client_closes_behind_a_full_socket`.

**Later fix.** Version 0.6 has [exclusive hosts](exclusive-nbd-hosts.md).
