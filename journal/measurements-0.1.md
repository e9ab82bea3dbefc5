# Measurements of version 0.1

These series ended at a5c42ec, where log reads were free in the device model. [The manual](../docs/performance.md) has the current figures.

At 250,000 writes/s, **the three 60 s runs on a quiet host had a p99 of 0.76, 0.78 and 0.78 ms,** against a target of 1 ms. Three
runs on a busier host had 1.0 to 2.3 ms, and three on a slower VM 1.2 to 1.3. The highest rate under 1 ms was 350,000 writes/s, so
the goal of 500,000 is missed. The target for CPU per write is missed in every run.

## Method

[Benchmarking](../docs/benchmarking.md) defines the reference benchmark and the scenarios of `benchmarks/run.py`, which the tables
name. Everything ran on 32-core AMD EPYC VMs with 128 GiB, which held all 17 processes and the load generator. Lists give
every run, in order. Latencies are in milliseconds. Every block was verified after every run.

The VMs shared their hosts with other tenants, which shows in two ways. **Stolen** is the mean number of CPUs that the
hypervisor withheld; a polling thread that loses its CPU delays every request behind it. The host's speed also changes without
steal, by up to a third. VM B is slower than VM A. Figures are from VM A unless stated.

A series is one array. Series 1 to 4, VM B, `refill-degraded` and the first `refill` ran commit 6677a6a. The rest ran 74c7ce2, which only
adds a retry of failed directory scans. An idle `dev` array ran beside all of them on VM A, and a compiler for 8 s near the end of
series 4, after `failover`'s takeover and before the end of `one-controller`. Figures of older commits say so.

## Reference benchmark

`make bench`: 250,000 writes/s for 60 s. The targets are 1 for p99, 3 for p99.9, and 2 for the worst second and volume.

| Run | Achieved, thousands/s | p50 | p99 | p99.9 | p99 of the worst second | p99 of the worst volume | Seconds with p99 under 1 | Stolen |
|---|---|---|---|---|---|---|---|---|
| Series 1 | 250 | 0.60 | 2.3 | 7.0 | 6.3 | 3.4 | 0 | 0.35 |
| Series 2 | 250 | 0.55 | 1.8 | 6.2 | 5.3 | 2.4 | 3 | 0.46 |
| Series 3 | 250 | 0.49 | **0.76** | 1.3 | 1.6 | 0.89 | 58 | 0 |
| Series 4 | 250 | 0.49 | **0.78** | 1.4 | 1.6 | 0.93 | 57 | 0.03 |
| Series 5 | 250 | 0.49 | **0.78** | 1.4 | 1.7 | 0.89 | 57 | 0.02 |
| Series 6 | 250 | 0.52 | 1.02 | 3.4 | 3.0 | 1.2 | 35 | 0.21 |
| VM B | 250 | 0.68 | 1.26 | 2.2 | 2.0 | 1.5 | | 0.10 |
| VM B | 250 | 0.63 | 1.25 | 2.1 | 5.0 | 1.5 | | 0.01 |
| VM B | 250 | 0.63 | 1.30 | 2.3 | 2.3 | 1.8 | | 0.03 |

CPU per write was 91 to 95 us, of which 76 are the 19 polling threads' CPUs. Write amplification was 1.39, and 1% of
writes were absorbed as overwrites.

Of five phases of 6 to 8 s with at most 0.03 CPUs stolen, three had a p99 of 0.68, 0.68 and 0.76. The two that directly followed
`curve` and `peak` **missed the target,** with 1.10 and 1.06.

The `baseline` commit alternated with 8f4cdd2 on VM B, under the same load generator. It achieved 63,000, 238,000 and 223,000
writes/s, with a p99 of 49, 15 and 24 s, against 2.0 ms, 2.1 ms and, with 5.5 CPUs stolen, 2.9 s. Its profile has no
preallocation, and 4 CPUs for the load generator.

### 30 minutes

This run is of an older commit, with the same thread layout. `endurance:1800`, one run: 249,998 writes/s, p50 0.53, p99 1,851, write amplification 1.50, 1.2 CPUs stolen.

| Tenth of the run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Nodes' memory, GB | 10.5 | 10.6 | 10.6 | 10.8 | 10.8 | 10.8 | 10.8 | 10.8 | 10.8 | 10.8 |
| Local disks, GB | 20.5 | 20.6 | 21.0 | 20.0 | 21.0 | 21.3 | 21.2 | 19.5 | 21.0 | 20.9 |
| Bucket, GB | 20.2 | 20.8 | 21.1 | 20.0 | 21.1 | 21.1 | 21.0 | 20.1 | 21.1 | 20.9 |
| Median of each second's p99 | 0.88 | 0.92 | 0.85 | 0.80 | 0.79 | 0.82 | 0.81 | 1.3 | 0.82 | 2.1 |

| Stolen CPUs in a second | Seconds | Median of their p99 | Seconds with p99 under 1 ms |
|---|---|---|---|
| Under 0.05 | 869 | 0.79 | 749 |
| 0.05 to 0.25 | 553 | 0.86 | 408 |
| 0.25 to 1 | 89 | 5.8 | 13 |
| Over 1 | 289 | 610 | 0 |

## Variations

Runs of 2 to 10 s, at 250,000 requests/s unless stated. A run is quiet if at most 0.1 CPUs were stolen, and the others had up to 1.2.

| Scenario | Target | Quiet | Others | VM B, quiet | Met when quiet |
|---|---|---|---|---|---|
| `curve`, highest rate with p99 under 1 | 250,000/s; goal 500,000 | 350,000; p99 1.05 at 400,000, 1.3 at 450,000 and 4.8 at 500,000 | None; 100,000 | | Yes |
| `nvme` | p99 under 1 | 0.70 | 4.7, 0.88 | | Yes |
| `one-controller` | p99 under 1 | 0.84, 0.84 | 0.92 | | Yes |
| `two-drives-down` | p99 under 1 | 0.85 | 2.0, 1.2, 1.1 | | Yes |
| `forwarded` | | p50 0.66, p99 1.5 | | | |
| `peak`, depth 2,048, thousands/s | 440 | 464, 436, 454 | 402, 415, 480 | 403, 403, 411 | In 2 of 6 |
| `peak`, depth 8,192, run next | | 421, 430 | 402 | 366, 385, 389 | |
| CPU per write at depth 2,048, polling included | 45 us | 57, 60, 58 | 64, 65, 55 | 66, 66, 64 | **No** |
| `depth-1`, p50 above the device's 230 us | 200 us | 63 us | 101 us | | Yes |
| `depth-1-sector` | 200 us | 59 us | 87 us | | Yes |
| `depth-1-rewrite` | 200 us | 59 us | 81 us | | Yes |
| `one-volume`, 30,000/s | p99 under 1 | 0.52, 0.53 | 1.0 | | Yes |
| `one-volume`, 100,000/s | Goal: p99 under 1 | 0.62, 0.73 | 3.7 | | Yes |
| `read-mix` | Read p99 under 1 | 0.70, 0.71 | 1.4, 0.88 | 1.06, 0.81, 0.76 | In 4 of 5 |
| `read-mix@350000`, read p99 | | | | 1.3, 1.3, 1.1 | |
| `bulk-neighbors` | p99 under 1.5 | 0.76 | 32, 4.5 | 1.6, 1.7, 1.1 | In 2 of 4 |
| Its 1 MiB reads, p99 | | 57 | 96, 68 | 63, 68, 40 | |
| `overload`, share of the peak | 90% | 90% | 91%, 86% | | Yes |
| Its memory growth | Bounded | 0.06 GB | 0.2, 1.2 GB | | Yes |
| Its recovery: the drain, then the time until a second with p99 under 2 | 2 s | 1.0 + 0 s | 0.8 + 5 s, 1.3 + 1 s | | Yes |
| `discard` of 300 GB in 280 requests, after block status | Other volumes are undisturbed | 0.22 s, after 0.18 s; their p99 0.80 | | | Yes |
| `administration`, commit 1d6f81e | | 400 volumes in 0.09 s; first start 52 s; restart 17 s | | | |

In the runs at depth 2,048, unflushed bytes grew by up to 232 MB/s, which is 57,000 writes/s, except in the run with 436,000.

### Capacity

One run each, of 10 or 14 s, after as long a warm-up. `fill-75` is of commit 1d6f81e, and the others of one with 8 workers and no
network threads. [The block map](../docs/block-map.md) has the steady-state write amplification of a simulated group.

| Scenario | Achieved, thousands/s | p50 | p99 | Write amplification | Requests per GB | Stolen |
|---|---|---|---|---|---|---|
| `fill-75@100000` | 100 | 0.46 | 0.75 | 3.33 | 5,850 | 0.17 |
| `fill-53-uniform` | 250 | 0.63 | 2.3 | 1.44 | 2,458 | 0.5 |
| `fill-75-uniform@100000` | 100 | 1.8 | 43 | 3.08 | 5,818 | 9.0 |
| `4000-volumes` | 248 | 9.5 | 471 | 1.47 | 2,515 | 2.3 |
| `28-drives` | 250 | 1.6 | 2,130 | 1.71 | 2,928 | 1.7 |

### Other sizes

Closed loops of 3 s, one run each. The last two rows are of commit 1d6f81e.

| Scenario | Writes | Reads |
|---|---|---|
| `random-512` | 227,000/s | 496,000/s |
| `random-64k` | 2.4 GB/s | 3.0 GB/s |
| `sequential-4m` | 2.4 GB/s | 4.3 GB/s |

### Other hardware

With each node on its own small VM, behind tunnels with a round trip of 2 ms or more, three runs of commit c20b799 gave a p50
of 11 to 13 at 1,000 writes/s and a peak of 22,000 to 30,000 writes/s. The tunnels and the drives' loop devices limit those
figures.

With all files on the VM's one disk, and no injected log latency or preallocated files, an older commit had a p50 of 74 and a
p99 of 3,752 at 50,000 writes/s, and achieved 36,000 of 100,000 offered (one run of 10 s each). The 14 logs, the local disks
and the bucket share that disk's queue and bandwidth.

## Other systems

fio with each system's own engine, 16 equal volumes, and no verification. This is not the reference benchmark. The systems
alternated three times, with vdarray at commit 8f4cdd2. [The journal](peer-comparison.md) has the method.

| | Peak, thousands of writes/s | CPU per write there, us | p50 at depth 1 | p99 at 15,000/s | p99 at 100,000/s |
|---|---|---|---|---|---|
| vdarray, with injected device latency | 401, 386, 412 | 63, 65, 61 | 0.36, 0.40, 0.39 | 1.3, 0.91, 0.87 | 1.3, 1.1, 1.1 |
| Vitastor 3.0.8 | 127, 134, 115 | 143, 135, 156 | 0.77, 0.86, 0.77 | 1.8, 1.8, 2.0 | 6.2, 4.8, 5.7 |
| Ceph RBD 16.2 | 24, 24, 23 | 1,085, 1,117, 1,110 | 3.8, 3.6, 3.1 | 24, 26, 37 | |

## Controller failure

`failover` under the reference load stalled a volume for 0.30, 0.32 and 0.30 s. In the other scenarios the history is checked, and all
250,000 offered writes/s go to the failed controller's shards. Two workers then serve them and replay the log. In the first
row they achieved 89,000/s over 12 s, so requests queued for up to 10 s.

| Scenario | Unflushed | Longest stall (target 2 s) | Whole log replayed (target 10 s, goal 5 s) |
|---|---|---|---|
| `controller-killed` | 8.2 GB | **2.3 s** | 9.9 s |
| `controller-and-store`, commit 9279e98 | 8.2 GB | 1.5 s | 8.4 s |
| The same on VM B, an older commit | 8.8, 8.7 GB | 1.1, 1.3 s | **10.1, 11.6 s** |
| `controller-paused`, an older commit with 8 workers | 8.3 GB | 1.3 s | 6.3 s |
| `controller-and-drives`, likewise | 8.3 GB | 0.86 s | 7.9 s |

On an older commit, `failback` at 100,000 writes/s stalled a volume for at most 22 ms.

After a controller is killed, 4,000 NBD clients with generations reconnect and write within 0.5 to 0.7 s, and 8,000 within
1.2 to 1.5 s (`benchmarks/run.py 'reconnect-*' --profile dev`, three runs each on a busy 32-core VM).

## Drive failures

The target is a write p99 within 1.25 times the undisturbed one of the same array, no write of 100 ms, and a read p99 under 2.
Runs in parentheses had over 0.1 CPUs stolen, and so did their undisturbed phases, except for the second of `pause-5s` and `slow-drive`.

| Scenario | Write p99 | Ratio | Longest write | Memory growth, MB | Other |
|---|---|---|---|---|---|
| `pause-200ms` | 0.72, 0.76 (2.4) | 1.06, 1.12 (1.15) | 3.4, 3.7 (22) | 2, 1 (3) | |
| `pause-5s` | 0.67 (2.0, 0.81) | 0.99 (0.97, 1.20) | 15 (16, 5.2) | 1 (39, 16) | |
| `pause-60s` | 0.80 (1.3) | 1.02 (0.75) | 16 (14) | 16 (39) | |
| `slow-drive` | 0.69 (2.0, 1.01) | 1.02 (0.94, **1.50**) | 2.2 (17, 9.7) | 6 (17, 9) | |
| `two-drives-down` | 0.85 (2.0, 1.2, 1.1) | 0.77 (0.72, 1.16, 1.08) | 3.5 (16, 9.9, 6.3) | | |
| `pause-200ms-reads` | 0.68, 0.72 (1.9) | 0.98, 1.03 (**1.48**) | 1.2, 3.5 (12) | 0, 0 (0) | Read p99 0.68, 0.73 (**2.3**) |
| `pause-5s-reads` | 0.68 | 0.99 | 1.5 | 23 | Read p99 0.70 |
| `pause-60s-reads` | 0.83 | 0.97 | 4.8 | 5 | Read p99 0.85 |
| `slow-drive-reads` | 0.70, 0.75 (2.2) | 1.02, 1.08 (**1.74**) | 1.4, 3.7 (11) | 0, 0 (0) | Read p99 0.74, 0.80 (**3.4**) |
| The same on VM B | 1.09, 0.84, 0.76 | 1.05, 1.03, 1.01 | 5.9, 2.2, 2.6 | 0, 0, 0 | Read p99 1.2, 0.88, 0.80 |
| `refill` | (1.09, 1.00) | (1.17, 1.04) | (13, 11) | (119, 49) | 11.5 GB at 1,104 and 1,122 MB/s (target 500) |
| `refill-degraded` | 0.83 | 1.01 | 4.0 | -238 | 11.5 GB at 1,327 MB/s |

The quiet `two-drives-down` ratio of 0.77 is too favorable, because its undisturbed phase followed `curve` and had 1.10. It is 1.11
against that array's 60 s run, and 1.255 against its best phase of 8 s.

The read figures cover all reads, of which about 7% are for the faulty drive. In the first runs of `pause-200ms-reads`, `pause-5s-reads` and
`slow-drive-reads`, no read at all took 2 ms. In the other quiet runs on VM A, the p99.9 was at most 1.5 and the longest read 15.

`refill-idle` refilled 10.9 GB at 1,477 MB/s (target 1,000). The replacement drive's files are preallocated, like the others'.
Otherwise the VM's [page faults](preallocation.md#the-refill-benchmark-measured-page-faults) limit a refill under load
to about 400 MB/s, and stall writes.

## What limits it

The shares below are from profiles of instrumented builds shortly before 6677a6a.

- **The host.** From about 0.2 stolen CPUs it sets the p99. While it withholds several, the array falls behind.
- **Background CPUs, at the peak.** 12 CPUs poll for the controllers, 7 for the drives and 5 for the load generator. Flush,
  collection and the object store need about 17 us per write of the other 8. The target of 45 us needs 12.5. Under a third of that
  time is copies, parity and checksums, about as much is TCP, and a tenth is file operations. The polling threads are busy for about
  31 us per write.
- **Messages.** A send costs 6 to 9 us in cache misses. At 250,000 writes/s the network threads and the load generator are 55% to 75%
  busy on a quiet host, so queueing raises the tail at higher rates.

The journal has the profiles, the trade-offs, the comparisons between commits, and each change's gain:
[the write path](write-path-speed.md), [the read path](read-path.md),
[network threads](network-threads.md), [scheduling](scheduling.md) and [overload](overload.md).
