# The time that a takeover takes

`benchmarks/run.py controller-killed`: SIGKILL with 9.0 GB unflushed in 16 shards, at 250,000 offered writes/s that
all go to those shards. One run.

| Step | Time |
|---|---|
| Detection | 0.81 s |
| Catalog: fence, root | 0.7 ms, 0.6 ms |
| Each data shard, in parallel (125,000 to 145,000 records): fence | 5 to 16 ms |
| Repair of the tail | 0 in 10 shards; 3 to 10 ms in 6 |
| Root | 0.7 to 11 ms |
| All 16 shards serving | 18 ms after the catalog |
| Every payload replayed | 6.9 s after the kill |

Detection is slow for a killed process, although a reset starts takeover at once. We believe that the kernel closes the
sockets only after it has freed the process's memory, but did not confirm it. Replay is bound by the CPU of the four
workers that inherit the shards, which also serve the load.

## A 2.4 s stall after an 18 ms takeover

The longest stall of a volume was 2,420 ms. Our first guess was that replay made each loop iteration long and that
reconnecting took many of them, but ten iterations of 16 ms explain a tenth of it. The cause was the abandoned-write
rule. A client that fails over resends its whole backlog, here 131,072 writes, and each is refused until the association
has proved that it is alive. Refusals were delivered one iteration later, so each iteration refused one router window,
and the first proven write waited behind all of them. Delivering refusals within the iteration gave 1,241 ms in the next
run.

The figures for all variants are in [the measurements of 0.1](measurements-0.1.md).

## A second stall after a power cut

On 18 VMs, single volumes stalled again for 2 to 6 s, a few seconds after service had resumed. The drives were refilling
on the disks that also held their logs. We looked for the cause in the simulator: a power cut under load, 4 shards, nodes
that return at random times, and then 20 s in which the longest gap between a volume's acknowledged writes is recorded.

The first guesses were a slow flush of the inherited log, and a contested election. Neither holds: with 0.5 to 1 s per
bucket request, or with restarts spread over 3 s, the longest gap in 16 seeds was 0.3 s. Slow log devices reproduce it:

1. The leader acquires every shard, and service resumes. The follower joins, and half of the shards are flushed and moved
   to it. That is why only some volumes stall, and why they do so some seconds later.
2. The move is a takeover. Its fence and its root each write both copies of the shard's metadata, one after the other, so
   it takes at least 4 device writes where a client's write takes 1.
3. An attempt had 2 s in all. One that exceeded them was discarded, and the next repeated the steps that had succeeded. If
   the devices stayed slow, the shard stayed offline, although its old owner had been serving it.

The 2 s now apply to each step. The longest gap in seconds over 40 seeds, with restarts spread over 5 s:

| Log and local disk latency after the first write | One timeout per attempt | One per step |
|---|---|---|
| 75 to 300 ms | 1.4 | 1.4 |
| 150 to 600 ms | 5.9 | 2.8 |
| 225 to 900 ms | Over 20 | 3.9 |
| 300 to 1,200 ms | Over 20 | 5.5 |

The VMs' device latency was not recorded, so this is a cause that matches the symptom, and not a trace of that run. A step
still cannot finish if every write takes over `array.failure_timeout`. A timeout that doubles would cover that, but
would also prolong an attempt that depends on a replaced drive, so we did not build it.

## A controller that is cut off from its drives

This stalled volumes for 2.2 s on 18 VMs, where a dead controller takes 1.2 s. Two timeouts ran in series: 1 s until the
drives count as silent, and 1 s more before the controller yields to its peer. The second only has to last until the peer
has noticed a failure of the same drives, so it is now half as long. In the simulator, with all 7 drives cut off and 24
seeds, the longest gap fell from 2.1 s to 1.65 s. Packet loss and slow links, which stalled volumes for 3.0 s, were not
examined.

Slow log devices are not the only cause of the second stall after a power cut. On separate machines it also occurred with
fast ones, while every log was 98% to 100% full and all drives were refilling ([promise check](promise-check.md)).

## A stall of 1 s during a rolling restart

`test_rolling_restart_under_load` exceeded its 1 s limit once on `8c3c067`, with 3 arrays on a 4-core VM. Shortened
variants ran on 8-core VMs with several arrays each:

| Steps | Result |
|---|---|
| Restart 2 drives, then drain and restart controller 0; client timeout 3 s | 3 of 352 runs stalled for 1.01 to 1.05 s, and ended without the client's timeout. |
| The same, and then controller 1 at once; client timeout 1 s | About 2% stalled for 0.5 s, which in 3 examined runs was the time between the two controllers' stops. |
| Only the controllers, 2 s apart | No stall over 0.4 s in 960 restarts. |

So some requests waited on the surviving controller for a timer of 1 s. It was the timeout of the leader's epoch check for
a catalog read. When the follower stops, the leader ends its role and destroys the catalog's log, which then never answers
a check that is in flight. The follower's clients reconnect and read the catalog at exactly that moment. The end of the
role now ends the wait. `CatalogReadDoesNotWaitForTheRoleThatEnded` fails without that.
