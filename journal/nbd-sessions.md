# The catalog records NBD sessions

**Problem.** A reconnecting client wrote into the [next volume of its name](reused-volume-name.md), or
[under the next grant](qemu-resumed-after-revocation.md). The final `ESHUTDOWN` reply reaches only connected clients, and stops only QEMU.

**Decision.** A handshake ends after the catalog counts its connection under the export name, address, volume id and grant.
`NBD_CMD_DISC` subtracts it. An outdated session refuses its host until an operator clears it. Every failure errs towards a refusal: an
increment is retried, and a decrement is not.

| Option | Why not (by argument) |
|---|---|
| Record the attached clients at the deletion | It misses a client that is disconnected then. |
| Refuse every reused name | It also refuses hosts whose clients exited cleanly. |
| Record at the first write | An idle client would later read and write another volume. |
| One entry per connection | A flapping link would fill the catalog. |

**First attempt: one commit for every handshake.** `RegressionTest.TakeoverFinishesOnSlowLogDevices` failed: with log writes of 700 ms no
handshake ended within the hosts' 1.5 s, and each retry needed another commit. A session that counts a lost connection never reaches
zero, so further connections need no update. A connection is known to be lost if its controller's peer leads a later view, or if its
handshake was abandoned.

**Side effects.** Connections advance the catalog version and upload its root. `OldLogTest.VerdictWaitsForAnotherDriveGroup` assumed
that they do not, and now connects before it copies the devices. Sessions at first counted against the limit for volumes and grants, so
400 connections made a nearly full catalog refuse `volume create`. They now use the space above that limit. New entries leave 8 bytes per
volume and 2 per host, because tagged fields grow when a grant is revoked or a volume deleted.

**Wrong guesses.** Snapshots had no sessions, because their clients cannot write; a reconnecting backup could then read half of the next snapshot
of that name. The sessions of `NAME?id=ID` were erased when the volume lost its name, so an undeletion or a second rename admitted a revoked client.

**Cost of short connections.** On an idle `dev` array with the stand-in, 2,136 connections that each read once in 5 s made controller 0 send 4,255 PUTs and 8,523
GETs and publish 25 restore points, against 8, 35 and 1 without them. The uploads are serial, so a real bucket's latency bounds their rate.

**What remains.** With 3 failed drives in drive group 0, reads must work but the catalog cannot change. A session is then stored when a
drive returns, and is lost if its controller exits first. A client that last connected before the upgrade from 0.5 has no session.

An attempt to close the first gap made the handshake wait for its session. With 3 failed drives no client could then connect, and so none could read:
`test_a_connection_that_opens_while_the_catalog_is_read_only_is_recorded_later` failed with a reset after 15 s. The peer's memory would be lost in
a power cut too. For the second gap the array has no record at all, so only a refusal of every reused name would help.
Test: `NbdNegotiationTest.ExpectedFailureClientOfAReadOnlyCatalogReconnectsIntoTheNextVolume`.

Sessions do not expire, because a paused VM reconnects after any time, and would then write into the next volume of its name.
