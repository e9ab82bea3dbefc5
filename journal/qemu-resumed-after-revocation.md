# QEMU reconnected after a revocation

**Found by** a model review of [reused volume names](reused-volume-name.md).

**Cause.** A revocation reset the NBD connection. QEMU then reconnects for as long as it runs, and sends its waiting writes again
after the next grant of that name, to the same volume or to a new one.

**Fix.** A revocation ends the connection as a deletion does, with a reply that matches no request. A connection with over 256 KiB of
unsent replies is still reset, so that the revoked host does not receive that data.

**Cost.** After a mistaken revocation, QEMU has to open the disk again. The socket remains until the client closes it.

**Test.** `test_a_revocation_ends_nbd_streams_and_qemu_does_not_resume_after_the_next_grant`.

**Expected failure.** `test_a_revoked_qemu_without_a_final_reply_does_not_write_into_a_new_volume`, for a client that was disconnected, and for one
with unsent replies.
