# Writes before an NBD disconnect were dropped

**Found by** an independent model tester of the client protocols. libnbd sent 8 writes, `NBD_CMD_DISC` and a half-close. With
a generation none was executed, and without one none was answered.

**Cause.** The half-close destroyed the connection, so nothing was left to obtain the proof that the first writes of a
generation need, or to send replies.

**Fix.** After `NBD_CMD_DISC` the connection outlasts its stream until its requests have ended, and a half-closed socket
still gets the replies.

**Cost.** The volume counts as attached until those requests end.

**Tests.** The half-close test of `test_nbd_clients.py`, and
`tests/reproductions/clients/requests_before_disconnect_are_dropped.py`. Simulated sockets have no half-close.

A later model tester found two faults in the first version. The end of the stream overtook a disconnect request that was still
unparsed behind a wait for memory, so the connection now also looks at the end of its unread input. And the replies of a failed
stream stayed charged, so its waiting reads never ran and it was never released. The tests are
`writes_before_disconnect_dropped_while_paused.py` and `disconnect_with_waiting_reads_stays_attached.py`.
