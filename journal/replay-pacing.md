# Replay after the shared log stream, and its pacing

## Problem

The [shared log stream](shared-log-stream.md) puts a controller's log on 7 drives in place of 14. The first takeover after it had two faults.

- **The scenario no longer fitted.** 8 GB filled logs of 3.25 GiB to 97%, so the survivor was throttled to 70,000 writes/s. The bucket then
  grew to 42 GiB, and the kernel killed the stand-in: the last restore point keeps one pool's worth of objects until the backlog is flushed.
- **The replay took 21 s,** with idle background CPUs and 3 to 6 CPUs stolen. A drive read 32 KiB per iteration of its log thread, so its rate
  fell with that thread's load. Nothing followed foreground latency in the other direction either.

The survivor gets all 12 foreground CPUs, since each controller's reserved threads are pinned to the CPUs of the other's busy ones.

## Roofline for 8.3 GB

| Resource | Work | Time |
|---|---|---|
| 7 log devices, 0.79 GB/s each beside the appends | 1.2 GB of fragments each, with a measured read amplification of 1.5 to 1.9 | 2.3 to 2.9 s |
| Their log threads | About 1.1 CPU-seconds per GB, or 4.5 us per record. 35% of each CPU is free. | 3.7 s |
| Flush | The 5 GB that do not fit in memory, at the 1.5 GB/s that 8 background CPUs allow (estimated) | 3.3 s, after 0.5 s of indexing |

Each worker loads its own rounds, and has a quarter of each append, so block alignment and the edges of rounds cause the amplification.
The loads did not show in the workers' profile.

## Changes

| Change | Reason |
|---|---|
| Reads use `TransferPacer`, like refill, with a minimum from the log's contents | One signal and one rule. The drive tells a replay from a catch-up by the records' epoch, so no message changed. |
| Steps of 32 to 64 KiB, and 256 KiB in 22 reads in flight, in place of 96 KiB in 12 | The paced rate then survives long iterations. |
| A bulk read waits relative to its first reply, and then asks only for the missing fragments | A drive serves by ring position, so a queue of over 200 ms is normal. Asking all 7 drives multiplied it. |

## Runs

`controller-killed` at 250,000 writes/s. "Paced" had steps of up to 96 KiB, and 1.9 times the final minimum rate.

| Host and build | Stall, s | Replay, s | From 3 s: lowest rate, thousands | Worst p99, ms | p99 before, ms | CPUs stolen |
|---|---|---|---|---|---|---|
| Xeon, paced, 5 GiB of live data, width 7 | 0.32 | 10.5 | 246 | 80 | 1.7 | 0.9 |
| Xeon, paced, 6 GiB, width 14 | 0.38 | 7.1 | 241 | 158 | 1.1 | 2.5 |
| EPYC, unpaced, 8 GiB, width 14 | 1.39, 0.22, 0.27 | 9.8, 8.9, 8.8 | 248, 249, 249 | 103, 9.5, 41 | 2.1, 1.5, 1.8 | Under 0.1 |
| EPYC, paced, and a reserve of free space | 0.31, 1.31, 0.33 | 10.1, 8.7, 8.3 | 247, 248, 245 | 35, 30, 140 | 2.2, 3.5, 2.3 | Under 0.1 |

The EPYC runs alternated, but had 118 of 128 GiB in use. The paced ones ran out of memory before their data was verified, and were slower
even before the fault, so their latencies do not compare. **With logs that fit and no stolen CPUs, faster reads did not shorten the replay.**
The scenario now has three quarters of the reference pool.

## The replay waits for free space

In the run of 7.1 s, the pool was 98% to 99% used from the second second on. Flush ran at 1.1 GB/s and relocation at 0.3 GB/s, with the background
threads 47% busy. Relocation is budgeted by free space and by each shard's share, and the survivor's own shards, whose flush is deferred, kept
2.9 GB of garbage and started no passes. After 5 s they reached `store.flush_age`, and the last 0.8 GB took 2 s. A pool of terabytes has no such limit.

| Attempt | Result |
|---|---|
| All shards lower their garbage allowance by their share of the remaining bytes, up to 65% of the spare space (the commit "Free space for a replay...") | The last row above: no gain, and write amplification 1.33 against 1.30. Removed. |
| Skipping records that later ones overwrite | Not built. It would halve the work, but a checkpoint in between would not be a prefix of the writes. |
| Replayed shards get twice their relocation budget (the commit "Give replayed shards...") | The runs below. No run without it had the same host and pool, and none showed a gain. Removed. |

## Final runs

One run each, with the local checkpoint, the final pacing and that larger budget, on an EPYC VM whose undisturbed p99 was 2.7 to 7.4 ms, with up to 0.3
CPUs stolen. A time limit interrupted the verification of the first two rows. The others verified their data.

| Scenario | Stall, s | Replay, s | From 3 s: lowest rate, thousands | Worst p99, ms |
|---|---|---|---|---|
| `controller-killed` | 0.31 | 10.3 | 209 | 1,499 |
| `controller-paused` | 1.93 | 12.1 | 220 | 2,490 |
| `controller-and-drives` | 1.75 | 10.6 | 113 | 4,456 |
| `controller-and-store`, at 50,000 writes/s | 0.14 | 5.1 | 50 | 2.9 |

`pause-200ms` and `pause-two-drives` had 1.48 and 2.75 times the undisturbed p99 of 3.3 ms, in phases of 3 s. `store-pause-5s` kept the rate, with
15 ms in its worst second, and caught up in 3.6 s.

**Open.** In the first three rows a second queue formed 6 to 9 s after the failure. We did not trace it. The survivor's own logs, which have only 1.5 GiB
here and were 77% full on the Xeon, may have throttled writes. The pacer's minimum may also be too low where appends are always late. The larger pool
did not show this queue. Uploads after an outage are not paced. The plotted runs:

```
scenario offered achieved p50 p99 p99.9 max second volume delay cpu wa absorbed trend stolen
controller-killed 250000 249147 3055 1007615 1490943 1555193 1499135 1548287 1423 102 1.19 2 20 0.12 stall_ms=306 p99_before=4639 unflushed_gb=8.3 replay_s=10.3 readable_s=1.03 read_amplification=1.93 events=failed@0.9,replayed@11.1 p99_ms=270,184,8.7,7.8,9.2,16,38,1499,1286,958,1065,848 replies_k=229,269,250,251,249,250,249,241,209,291,253,248
controller-and-store 50000 50018 489 2111 102399 182732 117759 84991 36 438 1.23 2 168 0.0 stall_ms=141 p99_before=3711 unflushed_gb=8.3 replay_s=5.1 readable_s=0.32 read_amplification=1.77 events=failed@0.8,replayed@5.9,resumed@15.9 p99_ms=118,3.9,2.4,2.3,2.9,1.8,0.7,0.7,0.7,0.7,0.6,0.7,0.6,0.6,0.6,0.7,0.7,0.7 replies_k=50,50,50,50,50,50,50,50,50,50,50,50,50,50,50,50,50,50
store-pause-5s 250000 250099 879 8319 15295 40610 14911 14847 455 96 1.26 2 105 0.13 p99_before=2735 log_gb=16.2 catch_up_s=3.6 events=paused@2.9,resumed@8.0,caught-up@11.6 p99_ms=6.1,5.2,6.7,2.2,3.4,6.7,6.1,2.8,9.7,7.4,9.0,15,4.6 replies_k=249,250,251,251,251,249,250,250,251,250,249,250,250
```
