# The tail of the foreground path

## Problem

The reference benchmark had a p99 of 1.4 and 1.6 ms at e7df621, where version 0.1 had 0.8. The guess was a periodic task on a polling
thread, from the slot file, the write cache or the catalog's commit. That was wrong. A 40 s trace of every gap in the polling loops
showed no long task, page fault or preemption, and no correlation with background work. Slow writes came from stalls of the host, and
from queues in the network threads (70% to 85% busy) and the load generator (76% to 87%). The host was about 20% slower than when
version 0.1 was measured. The two versions were not bisected, so the code's share of the regression is unknown.

Network threads were also idle for 0.2% of their time, and for 0.5% once workers made some sends. We infer that a send from a second thread
blocked on the socket's lock, which halts the CPU.

## Method

The host drifts more between two phases than most changes gain. A temporary build therefore drew the value of each switch at random for
every 33 ms, and the slices' percentiles were regressed on the switches. That measures 15 factors in 40 s. Standard errors at 250,000
writes/s are 2 us for p50 and 9 to 33 us for p99, and larger for switches that changed only every 4 or 8 slices. The slowest 15% of slices were
clipped, so these figures do not describe host stalls. There were 4 rounds of such builds, which are not in the history.

## Results

Each effect is that of one switch, at 250,000 writes/s on 32 CPUs unless stated. Latencies are in us, and busy times in CPUs.

| Kept | p50 | p99 | Other effects |
|---|---|---|---|
| A log on tmpfs uses huge pages | | | A log write takes 30% of the CPU time, compared across the drives of one run. A real device gains nothing. |
| A busy socket stays on one thread, and connections move by measured load | -21 | -98 | Network threads -0.52, workers +0.28. At 320,000/s: -9, -55. Over NVMe/TCP: -7, -15. |
| Sends of rarely used connections may still change threads | -5 | -20 | |
| Staging buffers, filled with `rep movsb` | -18 | -28 | Workers -0.26. A first version inside the batcher: -17, -71. |
| Replies first, and 32 KiB of new requests per iteration (NVMe/TCP) | -2 | -75 | Two overloaded workers serve 252,000/s for 223,000; 250,000 with 12 KiB and 241,000 with 96. |
| A drive reuses 4 receive buffers of 128 | -5 | -18 | Log threads -0.11 |
| A network thread prefetches 512 bytes of each send; two rounds | -5, -1 | -43, -6 | |
| A worker prefetches received bytes; two rounds | -2, -1 | +13, -5 | Workers -0.04 |
| The load generator pauses between idle polls | -2 | -4 | At 330,000/s: -4, -23 |

Replies come first because a backlog sustained itself: once a worker had a queue, its buffers left the cache, and encryption and copies cost
3 to 4 times as much per write. Huge pages first added 30 to 60 s to an array's start, until the memory reserve recycled them.

| Not kept | p50 | p99 | Other effects |
|---|---|---|---|
| A worker makes 2 of its 5 appends itself | -16 | -59 | Replaced by moving connections |
| It makes an append whenever a network thread has 2 pending sends | +13 | +101 | |
| It receives from the drives, while network threads send | +17 | +140 | |
| Replies wait in the worker beyond 4 pending sends; it also sends one itself | +6; 0 | +81; +92 | |
| Staging with non-temporal stores | -8 | -7 | |
| Prefetching whole sends | 0 | +6 | |
| Batch interval 160 us for 120; four comparisons | +24 to +33 | -15 to +38 | Network threads -0.35 to -0.55, log threads -0.5 |
| 200 us | +37 | -7 | |
| The interval grows by 2 or 5 times the timer's lateness (NVMe/TCP) | +12, +36 | +7, +46 | |
| Log threads on 6 or 5 CPUs | +20, +36 | +33, +61 | |
| Controllers pause in place of yielding; two rounds | -3, +2 | -16, +1 | |
| Idle-priority threads spin on the background CPUs | -1 | +5 | At 330,000/s: -9, -22 |
| A shard's home prefetches a payload from another worker (NVMe/TCP) | -2 | +3 | Workers -0.04 |
| On 24 CPUs, a worker takes at most 2 sends at once, and none while requests wait | +1 | -84 | Measured last; worth building |

Within the error: the same 5 drives for 64 batches, appends submitted before replies, 4 submissions per system call, submitting before timers run,
`prefetchw` of submission entries, omitting two fences, 32 receive buffers for network threads, `rep movsb` for received payloads, and
AVX-512 stores into the payload slabs.

## What remains

| Run, with tracing | Duration, s | Stolen CPUs | p50 | p99 |
|---|---|---|---|---|
| e7df621, profiled | 40 | 0.15 | 587 | 1,223 |
| Round 3, interval 160 us | 12 | 0.01 | 539 | 871 |
| Round 4, HTTPS and NVMe/TCP, profiled | 8 | 0.13 | 523 | 943 |
| Round 2 at 330,000/s, random switches | 28 | 0.03 | 647 | 2,255 |
| Round 3 at 320,000/s, random switches | 22 | 0 | 627 | 2,431 |
| Round 4 with HTTPS at 330,000/s, random switches: background CPUs saturated | 18 | 0.06 | 711 | 4.9 s |
| Round 3 on 24 CPUs, random switches | 32 | 0 | 775 | 1.0 s |
| Round 4 on 24 CPUs, random switches | 30 | 0.03 | 647 | 2,007 |

At 320,000 to 330,000/s the busiest load thread was 85% to 93% busy. Workers are the tightest stage of the array: 75% busy over NVMe/TCP,
and up to 88% on 24 CPUs.

One later array ran round 4 with every switch off, so without replies first. It achieved only 213,000 and 211,000 of 250,000 writes/s
for 60 and 6 s, with 0.9 and 0.08 CPUs stolen and a p99 of 26 and 4.2 s. It then sustained 300,000 and 340,000/s for 40 s each at 1,455 and
1,551 us, and achieved 324,000 of 400,000/s. Cluster tests ran during the first phase, which probably explains both; the run was not repeated.

On the slower machine, the commits before and after moving connections and staging alternated three times, also without replies first. At 200,000
writes/s, p99 was 170 (1.1 CPUs stolen), 61 and 5.6 ms before, and 1.3, 1.3 and 1.7 ms after. At 250,000/s both were overloaded: 0.06 to 10 s
before, and 1.1 to 1.4 s after.
