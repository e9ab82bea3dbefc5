# QEMU wrote into a new volume of the same name

**Found by** the project's own documents. After `volume delete --force` and a new volume of that name, a running QEMU wrote
into the new volume.

**Cause.** The deletion closed the connection. QEMU then reconnects by name for as long as it runs.

**Fix.** Partial. The connection stays open and each request gets `EIO`, so QEMU has no reason to reconnect.

**Cost.** A client of a deleted volume sees errors in place of a disconnection, and keeps its connection until it closes it.

**Tests.** `NbdTransmissionTest.DeletionFailsEveryRequestAndKeepsTheConnection`, and `tests/cluster/test_nbd_limits.py`.

**What remains.** If the connection ends for another reason, such as a revocation or a controller failure, the old QEMU sends the
same bytes from the same address as a QEMU that was started for the new volume. The first must be refused and the second
served. Reserving the name for some time does not help, because QEMU retries without limit. A remote host reaches the new
volume only once it is granted.
