# QEMU wrote into a new volume of the same name

**Found by** the project's own documents. After `volume delete --force` and a new volume of that name, a running QEMU wrote
into the new volume.

**Cause.** The deletion closed the connection. QEMU then reconnects by name for as long as it runs.

**Fix.** Partial. The array sends a reply that matches no request, and ends its direction of the stream. QEMU 7.2 treats that
reply as a protocol error, after which it never reconnects. It reads only after it has sent a request, and a failed send makes it
reconnect, so the array discards input until the client closes.

**Earlier attempt.** Keeping the connection open and answering `EIO` also stopped QEMU, but broke the promise that a deletion ends
the connection.

**Cost.** The socket remains until the client closes it. A client that reconnects even after a protocol error is not stopped.

**Tests.** `NbdTransmissionTest.DeletionSendsAFinalReplyAndDiscardsLaterRequests`, and `tests/cluster/test_nbd_limits.py`.

**What remains.** If the connection ends for another reason, such as a controller failure, the old QEMU sends the
same bytes from the same address as a QEMU that was started for the new volume. The first must be refused and the second
served. Reserving the name for some time does not help, because QEMU retries without limit. A remote host reaches the new
volume only once it is granted.

**Expected failures.** The case `restart delete` of `test_qemu_does_not_write_into_a_new_volume_of_the_same_name`, and
`test_a_client_that_reconnects_after_eshutdown_does_not_write_into_a_new_volume_of_the_same_name`.

**Later fix.** Version 0.6 has [sessions](nbd-sessions.md).
