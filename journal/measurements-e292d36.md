# Measurements up to commit e292d36

These figures are of unreleased commits that have encryption and snapshots, but lack the safety fixes of 0.3 to 0.6. They describe no
release. [Performance](../docs/performance.md) has the current figures.

On one 32-core VM, with files on tmpfs, modelled devices and encryption, the array sustains 250,000 writes/s. **Its p99 was 0.66 ms in a
quiet run of 60 s,** and 1.47 ms in a run with 0.47 CPUs stolen. It misses its targets at 75% fill, at higher rates and in the database mix.

## Figures

The load is 250,000 random 4 KiB writes/s on 400 volumes, on machine A, unless stated. Latencies are p99. Figures are of commits 385d433
and 80306a2, which differ by one fix. **A row marked "earlier" is of an earlier commit,** and links to its runs. Stolen CPUs are given above 0.1.

| Scenario | Target | Measured | Runs | Result |
|---|---|---|---|---|
| `reference` | 1 ms | 0.66 ms, worst second 0.90; 1.47 ms with 0.47 stolen | 2 of 60 s | Met when quiet |
| `fill-75` | 1 ms | 240,000/s at 7.9 s. [Earlier](nearly-full-array.md), quiet: 0.78 ms once, and 204,000 and 219,000/s | 1 of 45 s; 0.35 stolen | Missed |
| `https`, over NVMe/TCP | 1 ms | 0.92 ms | 1 of 25 s | Met |
| `forwarded` | 1.25 ms | 0.90 ms | 1 of 10 s | Met |
| `24-cpus` | 1 ms | 2.0 ms, with tracing and varying settings | 1 of 30 s, [earlier](foreground-tail.md) | Missed |
| 400,000 writes/s | 1 ms | Sustained, at 97 ms; p50 0.72 ms | 1 of 40 s; 0.14 stolen | Missed |
| Peak at depth 2,048, on B | 1.3 times version 0.1 | 0.95 times: 325,000 to 376,000/s, while unflushed bytes grew by 14 to 56 MB/s | 4 quiet pairs of 40 s, on 717d4c1 | Missed |
| Cost of encryption at that peak | 5% | 2.3%, with a standard error of 2.2; 6.0% with a fifth pair that had 0.8 stolen | The same | Met, within the error |
| Commits up to 16 KiB: `database`; `database-nvme` | 1 ms | 1.1 and 22 ms; 1.7 and 1.9 ms | 2 of 8 to 10 s each | Missed |
| Larger commits | 1.5 ms | 1.2 and 22 ms; 2.4 and 2.7 ms | The same | Met in 1 of 4 |
| Commits of a volume in a checkpoint or backup | 2 ms | 1.4 and 37 ms; 2.3 and 2.6 ms | The same | Met in 1 of 4 |
| Page reads | 1.5 ms | 1.3 and 24 ms; 2.1 and 2.2 ms | The same | Met in 1 of 4 |
| Checkpoints plus backups; one backup | 1,000; 500 MB/s | 941 to 1,201; 627 to 855 MB/s | The same | Met in 3 of 4; met |
| `database-shared`; `database-shared-nvme`: commits in a checkpoint or backup | 2 ms | 9.7 ms; 30 ms | 1 of 8 s each; up to 0.11 stolen | Missed |
| `backlog-throttled`; over NVMe/TCP | 1.25 times the baseline | 0.95 to 1.14; 1.65 to 2.74 | 4 s phases; 0.9 to 1.1 stolen | Met; missed |
| `backlog-stalled`; over NVMe/TCP | The same | 0.91 to 0.98; 1.16 to 1.36 | 4 s phases, [earlier](bulk-reads.md) | Met; missed |
| `random-512` | The 4 KiB peak | 378,000/s against 401,000 | 1 of 10 s, [earlier](bulk-reads.md) | Missed |
| `controller-killed`, 8.5 GB: stall; replay; worst second from 3 s on | 1 s; 5 s; 2 ms | 0.36 s; 4.3 s; 1.4 ms, at the full rate | 1 of 14 s; 0.13 stolen | Met; [missed earlier on B](replay-priority.md) |
| `controller-and-drives` | The same | 0.36 s; 4.1 s; 5.7 ms | 1 of 10 s | Met; met; missed |
| `controller-and-store`, paused for 3.8 s more | The same | 0.18 s; 7.5 s; 25 ms | 1 of 10 s | Met; missed; missed |
| `store-pause-5s`: worst second | 2 ms | 1.1 ms; catch-up 4.2 s. Controllers grew by 0.1 GB beyond their preallocated 4 GiB each, and drives by 1.3 GB in all. | 1 | Latency met |
| `store-pause-60s`, at 20,000/s: worst second | 2 ms | 0.8 ms | [Earlier](replay-priority.md) | Met |
| `store-outage`: every volume resumes | 2 s | 0.2 s | 1, [earlier](replay-priority.md) | Met |
| `store-slow` | 2 ms | 3.7 s at 242,000/s. [Earlier](replay-priority.md): 0.89 ms for 18 s | 1 of 30 s | Missed |
| `pause-two-drives` | 2 ms | 1.7 ms, 1.15 times the undisturbed phase | 1 of 6 s; 0.48 stolen | Met |
| `disks-hung`; `disks-slow` | Writes unaffected | 0.8; 1.1 times the undisturbed phase | 1 of 6 s each; 0.3 to 0.4 stolen | Met |
| `snapshots`, of all volumes every 10 s | 1.25 times; no wait of 20 ms | 1.00 times; maximum 11 ms. Live data reached 13.4 of 22.5 GiB. | 1 of 42 s | Met |
| `snapshot-reads`, with 256 snapshots | 1.25 times | 0.87 to 1.04 times | 6 pairs of 4 s | Met |
| `28-drives`; `4000-volumes` | 1.25 times the quiet reference | 1.11; 1.22 times. With 0.77 and 0.35 stolen: 2.0; 1.6 ms | 2 of 20 s each; 0.11 stolen in the first figure | Met |
| `expand-21`; `expand-28`, from half the reference size | 1.25 times; 1 s | 1.14; 1.05 times; stalls of 0.12 s. The worst seconds had 23 and 52 ms. | 1 of 30 and 40 s | Met |
| `cold-map`: writes; reads | 1 ms; 1.5 ms | 0.77; 1.07 ms. Before the fix, with 0.18 stolen: 1.6; 5.2 ms | 2 of 20 s | Met |
| `400-hosts`, with 64 CPUs each | All connect | All connect | 1 | Met |
| Takeover from a slow controller, in cluster tests | 3 s | 1.1 to 1.8 s | 2 for each of 5 faults, [earlier](controller-fitness.md) | Met |
| `disks-capped`: takeover, `dev` array at 10,000/s | 10 s | 0.1 s | 1, [earlier](write-cache.md) | Met |
| `reconnect-*`: 4,000; 8,000 clients, `dev` array | 2 s; 4 s | 0.5 to 0.7 s; 1.2 to 1.5 s | 3 each, [earlier](many-hosts.md) | Met |
| `real-disk`: appends against fio's | 1.25 times | 1.06 times, and the drive kept up | 1 of 10 s, [earlier](slot-file.md) | Met |
| `real-disk-refill` | 1 GB/s | 1.18 GB/s | 1 of 3.1 GB, [earlier](tls.md) | Met |
| `traffic-compressible`: a controller's bytes against version 0.1 | 30% fewer | 31% fewer | 1, [earlier](compression-before-the-log.md) | Met |
| Throughput of 28 drives against 14, separate VMs | 1.7 times | 2.1 times | 4 of 10 s, [earlier](../docs/topology.md#measured) | Met |
| `endurance`: quiet seconds under 1 ms in 30 minutes | 98% | | | Not measured |

[The journal](current-measurements.md) has the raw runs.
Measured on version 0.1, the peak was 3 times Vitastor's and 17 times Ceph RBD's on the same VM ([runs](measurements-0.1.md#other-systems)).

![Latency and rate in each second across failures](../docs/images/failures.svg)

## Method

    benchmarks/run.py reference:60 store-pause-5s controller-killed:12 --timeline >runs.txt
    benchmarks/plot.py timeline runs.txt --output runs.svg

[Benchmarking](../docs/benchmarking.md) defines the scenarios and the `saltmarsh` profile. One VM runs 2 controllers, 14 drives, the object store
stand-in and the load generator, which verifies the data. Latency runs from a request's scheduled arrival to its reply.
The `controller-*` figures on this page are from a pool without garbage, as with `--warm-up 0`.

- **Files are on tmpfs, and the devices are modelled.** A log request takes 200 us plus an exponential delay of mean 30 us, and 1 in 1,000
  takes 2 ms more. A log device allows 32 requests and 1 GB/s. A bucket request takes 20 ms plus a mean of 10 ms.
- **Machines A and B** are 32-core AMD EPYC VMs with 128 GiB, on shared hosts. B is a new VM for each comparison, and has needed 1.25 to
  1.4 times A's CPU time for the same work.
- **Stolen** is the mean number of CPUs that the hypervisor withheld. A run is quiet up to 0.1.
- A rate is **sustained** only over 40 s, with no upward trend in unflushed bytes. Shorter runs show no sustained rate.

[Sizing](../docs/sizing.md) plots write latency against log device latency.

## What limits it

- **The host.** A polling thread that loses its CPU delays every request behind it. The host's speed also drifts by a fifth or more.
- **Background CPUs, at 75% fill.** Flush, collection and the stand-in share 8 CPUs. At a write amplification of 2.7, a stored block may cost
  10.3 us, and costs 9.2 to 12.4 ([profile](nearly-full-array.md)).
- **Workers, at the peak and in the database mix.** The busiest of the 4 has 30% of the requests, and is 86% to 95% busy in the mix
  ([profile](bulk-reads.md)). On a slow host it saturates, and commits then take tens or hundreds of milliseconds.
- **Messages.** A send costs 5 to 7 us in the kernel ([roofline](cpu-layout.md)).
- **Flush, in a replay.** What does not fit in the write buffer must be flushed, which a paused bucket prevents ([runs](replay-priority.md)).

## Outages and takeovers

    benchmarks/run.py controller-killed:10 store-pause-5s store-pause-60s --timeline > failures.txt
    benchmarks/plot.py timeline failures.txt --output docs/images/failures.svg

The load is 250,000 writes/s on 400 volumes unless stated, with 2 GiB write buffers and files on tmpfs. Takeovers and pauses start
from a pool full of garbage. A and B are 32-core VMs, and B is about a quarter slower. Every block was verified. Bold figures miss their
target. [The journal](replay-priority.md#runs) has each run with its build and log size.

| Controller killed with over 8 GB unflushed | Stall (1 s) | All readable | Replayed (5 s) | All in the bucket | From 3 s: lowest rate, worst second's p99 (2 ms) |
|---|---|---|---|---|---|
| A, 2 runs | 0.4 s | 0.3 s | 5.0, **5.1 s** | 8.2 to 8.6 s | 249,000; 1.9 and **168 ms** |
| B, 3 runs | 0.4 to 0.5 s | 0.3 to 0.5 s | **6.0 to 6.5 s** | 9.5 to 11.9 s | **214,000; 1.9 to 11 s** |
| B, with two drives lost | 0.8 s | 0.4 s | **6.5 s** | 10.4 s | **242,000; 2.0 s** |
| B, with the object store paused for 4.7 s more | 0.4 s | 0.4 s | **13.1 s** | 15.7 s | **179,000; 9.0 s** |

Reading a backlog from the logs and flushing it takes CPU time from clients. A has that to spare at this rate, and B does not. On A the
backlog of newer writes then shrinks by about 0.4 GB/s.

| Other faults, one run each | Machine | p99 | Worst second's p99 (2 ms) | |
|---|---|---|---|---|
| Object store paused for 5 s | A | **3.3 ms** | **47 ms** | Caught up in 5.6 s |
| | B | **336 ms** | **1.3 s** | Caught up in 10.2 s |
| Paused for 60 s, at 20,000 writes/s | A, B | 0.5 ms | 0.8 ms | Caught up in 3.7 s or less |
| Paused until the logs are full, at 75% fill | A | | | Every volume resumed in 0.2 s. No read took over 36 ms. |
| Requests take 200 ms, and 1% take 3 s | A, 18 s | 0.9 ms | 1.9 ms | |
| | B, 40 s | **5.8 s** | **7.1 s** | 242,000 writes/s |
| Two drives pause for 200 ms each second | A | 0.8 ms | 1.0 ms | |
| Three local disks are slow; hang | B | 2.2; **9.3 ms** | **14; 64 ms** | The full rate. Undisturbed p99: 1.8 ms. |
| Takeover with disks of 25 MiB/s, at 10,000 writes/s | B | | | Stalled for 0.08 s, replayed in 0.4 s |
