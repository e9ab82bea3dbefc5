# Replies before `NBD_CMD_DISC` were truncated

**Found by** an independent model tester of the client protocols. A client that read 2 MB/s got 13 MB of a 24 MiB reply.

**Cause.** A closing connection had 5 s to send all its output.

**Fix.** The 5 s restart while the connection transfers bytes.

**Cost.** A client that has stopped reading is dropped after up to 10 s.

**Test.** `test_a_slow_client_gets_the_whole_reply_that_precedes_its_disconnect`.
