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
