# A killed NBD client with a backlog kept writing

**Found by** an independent model tester of the client protocols. 8 s after an orderly close, the client's write overwrote newer data.

**Cause.** A connection that waits for memory receives nothing, and watched only for a [reset](reset-while-input-is-paused.md).

**Fix.** It also watches for the close. The rest of the input is then bounded by the socket's buffer, so it is read. Unless it ends
with `NBD_CMD_DISC`, the connection closes at once.

**Cost.** None. A close behind more data than the socket holds does not arrive, and remains a [delayed write](abandoned-plain-nbd-write.md).

**Test.** `test_a_close_behind_a_write_that_waits_for_memory_is_noticed`.
