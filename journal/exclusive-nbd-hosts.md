# NBD hosts are exclusive by default

**Problem.** A [delayed write](abandoned-plain-nbd-write.md) overwrote newer data. Generations did not help Linux's `nbd-client -C 2 -t 3`,
whose connections share one export name. `test_linux_nbd.py` loses synced data on 0.5 in all four cases.

**Decision.** Only a host with `--multi-conn`, or a loopback client, is offered multi-conn. Otherwise a connection's first write stores it
as the host's writer in the catalog. The owner's `WriterTable` already demands a proof when a host's association changes, so an older
connection reads the catalog before its next write, and closes. Later writes add no message or system call. They do pass through
`WriterTable` and `WriteSequencer`, as writes with a generation do, and a forwarded piece has 8 more bytes. That CPU cost was not measured.

| Option | Why not (by argument) |
|---|---|
| Fence at the handshake | `nbdinfo` or a backup would end the host's writer. |
| Keep the fence in the owner's memory | A takeover would lift it while the old connection is still open. |
| Key the fence by host only, or by client id only | The first lets a generation on another host through. The second lets a host's plain connection through. The table links both keys when the association changes. |
| Close older connections at once | It would end readers, which cannot overwrite anything. |

**Cost at failover.** One catalog commit, which concurrent connections share. The time from killing controller 0 until 400 connections
of one host had reconnected and written, in alternating runs of a `dev` array on 4 CPUs. The machine had a load of 117 on 32 CPUs, and
only 0.5 was a release build; the new one had `-O1`.

| Export name | 0.5 (ms) | Exclusive (ms) |
|---|---|---|
| Plain | 152, 163, 173 | 190, 195, 163 |
| With a generation | 150, 151, 149 | 155, 188, 181 |

**First attempt: fence only older connections.** A client with two open connections then lost data if its write was delayed on the newer one and it
retried on the older. A first write is now a compare-and-swap against the writer that its handshake read, which also needs no order of handshakes.
The cost is a closed connection: a reserve connection that opened before the first write cannot write, and neither can a reconnection
whose predecessor's very first write arrives before its own. The table above was measured before this change.

**What remains.** A connection opens while another is already the writer, its first write is delayed, and the client retries on that writer. The delayed
write then equals the first write of a reconnection while the old connection's backlog is still being applied, which must succeed.

**A payload that imitates `NBD_CMD_DISC`** kept a closed connection's writes, because only the last 28 bytes of its input were examined.
`request_scanner.h` follows the headers instead.

**Later fix.** A first write now [proves that its client is alive](delayed-first-nbd-write.md).
