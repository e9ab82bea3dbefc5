# A client that read continuously was dropped as idle

**Found by** an independent model tester of the client protocols. nbdcopy on a link of 80 Mbit/s was reset after 10 s.

**Cause.** Reading counted as progress only when a connection's whole output queue, up to 32 MiB, had drained.

**Fix.** The check also compares the kernel's count of the bytes that the client has acknowledged or sent.

**Cost.** One system call per connection every 5 s while requests wait for memory.

**Tests.** `tests/reproductions/clients/reading_client_is_disconnected.py`.
