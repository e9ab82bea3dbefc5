# QEMU reconnected after a revocation

**Found by** a model review of [reused volume names](reused-volume-name.md).

**Cause.** A revocation reset the NBD connection. QEMU then reconnects for as long as it runs, and sends its waiting writes again
after the next grant of that name, to the same volume or to a new one.

**Fix.** A revocation ends the connection as a deletion does, with a reply that matches no request.

**Cost.** After a mistaken revocation, QEMU has to open the disk again. The socket remains until the client closes it.

**Test.** `test_a_revocation_ends_nbd_streams_and_qemu_does_not_resume_after_the_next_grant`.

## With over 256 KiB of unsent replies

**Cause.** Such a connection was still reset, so that the revoked host would not receive the backlog.

**Fix.** The connection records where its queued read replies end. A revocation truncates the queue at the first such boundary beyond the
256 KiB that a send in flight can cover, and appends the final reply. Structured read replies now have chunks of 256 KiB, so that a
boundary is always near.

**Cost.** 28 bytes per chunk. A revoked host can receive up to 1 MiB of queued data that was read under its grant, in place of 256 KiB.

**What remains.** A simple reply, or one to `NBD_CMD_FLAG_DF`, has announced its success and its whole length, so no other reply can
precede its last byte. Padding would be wrong data, so that connection is reset if over 1 MiB remains. As after a deletion, a deposition or
a shortage of memory also resets a connection whose final reply is still queued.

**Tests.** `test_a_revocation_replaces_unsent_replies_with_a_final_reply`, whose large simple reply is an expected failure, and
`test_a_revoked_qemu_without_a_final_reply_does_not_write_into_a_new_volume`, whose disconnected client is one.
`test_a_slow_client_gets_the_whole_reply_that_precedes_its_disconnect` now expects 128 chunks, and its former single one with `NBD_CMD_FLAG_DF`.

**Later fix.** Version 0.6 has [sessions](nbd-sessions.md).
