# A delayed proof let an abandoned write overwrite newer data

**Found by** an independent model tester of the client protocols. A host answered the challenge on path A, whose link then
delayed the answer. It retried on B and wrote newer data. When the answer arrived, the abandoned write was applied. Linux 6.1
and 6.12 showed it too.

**Cause.** A [proof](abandoned-write-proof.md) shows that a path was alive after its token was issued, and not that it still
is. Only a change of association invalidated the token, so B's writes left it valid. NBD generations use the same table, but
were not affected: a higher generation's first write is a change of association.

**Fix.** Every admitted write of the host to the volume invalidates the token. That alone would starve a live path while
another keeps writing, so a path whose token was invalidated gets a reservation for its next proof. Its timeout starts at 100
ms and doubles up to 4 s, and only progress depends on it.

**Cost.** A late proof from an abandoned path holds the host's writes to that volume for one reservation, unless the
other path proved itself meanwhile, as after a failover (`RefusesAProofThatAnotherAssociationOvertook`). A live path pays for that
exception with one more proof. A host that writes
on two paths at once takes turns between them.
One that alternated 4 KiB writes got 4,200/s, against 11,000 to 15,000/s before this and other fixes, on 3 busy CPUs.

**Tests.** `WriterTableTest`, `tests/reproductions/clients/abandoned_write_with_delayed_proof.py` and
`linux_write_lost_on_flapping_link.py`.
