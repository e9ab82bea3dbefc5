# Host paths, and many hosts

## Hosts with one path

Linux reconnects only a path that was once connected. `nvmf-autoconnect` tries once, so a host that booted while a
controller was down kept one path, and a drain then cut it off.

The manual now has a unit that repeats `nvme connect` until the path exists. A timer for `nvme connect-all` was rejected: 400
hosts would open discovery connections for ever. `test_linux_guest.py` runs the unit's command on Linux 6.1, without
systemd. `systemd-analyze verify` parses the unit to the same command; `make installation-test` was not repeated.

One path is a warning and not `degraded`: the array has its whole failure budget, and one host would otherwise block every
script that waits for health. `drain` waits 12 s before it refuses, because in a rolling restart the peer has only just
returned.

## 400 hosts with 64 CPUs

Each host opened 64 I/O queues, and the two active workers took 4,096 connections each. A host now gets 16 queues, or 2,048
commands per path, so 400 hosts make 6,800 connections per controller. A worker takes 16,384, so that 64 queues fit too.
That case, with 26,000 connections, was not run: the test machine allowed 20,000 descriptors. The effect of 16 queues on
one large host's throughput was not measured.

## Mass reconnection over NBD

Each new generation is a catalog update, and three costs were quadratic:

- Every edit copied the catalog. Edits now share one copy, and the batch starts again without an edit that fails.
- That limited a batch to 32 edits, and each batch writes the whole catalog. The limit is now 4,096.
- On the follower, every read that started with an old version fetched the whole catalog. Waiting reads now share one.

Worker 0 also refused handshakes beyond 4,096. The changes were measured only together, with
`benchmarks/run.py 'reconnect-*' --profile dev`, on a 32-core VM with a load average of about 40 from other work. The runs
with 4,000 clients alternated. Seconds from the kill of controller-0 until every client has a write acknowledged:

| Clients | `a5c42ec` | Now |
|---|---|---|
| 4,000 | 3.36, 3.13, 3.25 | 0.61, 0.52, 0.69 |
| 8,000 | 27.09 (one run) | 1.18, 1.22, 1.49 |

Finding a volume by name is still linear. Moving generations out of the catalog would avoid rewriting it, but was not needed.

## NVMe admin commands

The expected results come from reading SPDK's `nvme_compliance.c`; the program itself was not run. It reads the two interrupt
features on every transport, so they are answered although a fabric has none. It also reads the optional Host Behavior
Support feature, which is not implemented. An offset past the end of the ANA log stays valid up to the maximum size that
Identify implies, because a host may read that size in portions.
