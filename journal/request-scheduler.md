# One scheduler per worker

## Problem

In the [database mix](database-mix.md), a5c42ec had a commit p99 of 36 to 89 ms and moved 356 to 525 MB/s of bulk data. A
volume's requests waited in one FIFO behind a 170 MB/s pacer, and waiting requests held memory that other volumes needed.
[The manual](../docs/scheduling.md) describes the design that replaced this. **It does not reach a p99 of 1 ms in that mix.**
[Later changes](bulk-reads.md) took backups off the workers.

Each figure below is from one phase of 3 to 20 s on the `saltmarsh` profile, and was not alternated with a5c42ec. Variants in
one table alternated every 80 ms within a phase where that is stated. Latencies are in ms.

## Roofline

| Resource | Commits and page reads alone | With about 1 GB/s of bulk data |
|---|---|---|
| Log device bandwidth (computed) | 14% | 23% |
| Appends per device and second | 8,800 | 8,800 |
| Loopback bytes through the 8 network threads (computed) | 4.7 GB/s | 7.5 GB/s |
| Network threads, busy | 56% | 63% |
| Workers, busy: mean, busiest | 49%, 55% | 66%, 80 to 85%; over NVMe/TCP up to 79%, 93% |
| Commit p50, p99 | 0.50, 0.89 | 0.70, about 2 |

The workers are the limit. The commits and page reads alone leave 0.11 ms of the target, and a backup of 500 MB/s runs on one worker,
most often the one with the busiest volume. A worker's profile is flat: copies 17% of its busy time, map look-ups 12%, CRC32C 9%,
erasure coding 8%. Reaching 1 ms needs more workers or cheaper requests, which no order of service provides.

## Designs

| Design | Result | Kept |
|---|---|---|
| A flow is sparse up to 256 KiB outstanding; write window at least 128 KiB | Commit p99 3.7, bulk 1,247 MB/s. Checkpoints often counted as sparse. | No |
| 128 KiB, and at least 64 KiB | 1.8, with 1,373 MB/s | With 160 KiB |
| A flow per NVMe queue | A checkpoint over several queues is several sparse flows: p99 7.1 | Per association |
| A log is backlogged above 1 MiB outstanding, and shares a small window | After one stall the busiest log stayed behind: p99 264 to 606 | No |
| Credit that a flow earns while sparse | A new connection has none, and fell seconds behind with the smallest window | Yes, but logs need none |
| One bound on a shard's open reads | A backup filled it; page reads of its volume took 109 | One per class |
| Sparse flows get 8 times the rate of backlogged ones under backpressure | A shrinking write buffer share alone gives 0.625, which would limit a log to 28 MB/s (computed) | They are limited from 2/3 |
| Target: 1.15 times the p95 of pieces that started while no backlog was open | Gaps in pacing gave loaded samples, so the target rose: checkpoints 831 MB/s, p99 2.1 | 1.4 times the median, after 8 ms without a backlog |
| Backlogged flows may have as many bytes open as sparse ones | Peak 474,000 writes/s, but the writes queued by a takeover drained at only 30,000/s | 8 KiB per sparse piece, and 1 MiB in an overload |

The replacements in the last two rows were tested in simulation only. We first blamed backpressure for the logs that stayed behind. Unflushed bytes were below 260 MiB throughout.

## Attempts after the scheduler

These alternated within a phase.

| Attempt | Result | Kept |
|---|---|---|
| Background threads fetch the large reads of backlogged flows, on their bulk connections (commit 77eaf3c; separate phases) | Backup 200 to 330 MB/s instead of 590 | No |
| The same on connections to the drives' log threads | Workers 65% busy instead of 67%, the same p50, backup 515 instead of 576 MB/s | No |
| Sends of at most 64 KiB | p50 0.68 instead of 0.72, with 8% less backup | No |
| Batch interval 170 us | Network threads 60% busy instead of 63%, p50 0.02 higher | No |
| Reads of up to 40 KB share the log connection | Network threads 61% instead of 63%, the same p50 | No |
| Minimum read window of 250 KB instead of 128 KiB | Backup 501 instead of 393 MB/s, the same p99 | 256 KiB |
| Reads hedge 3 ms later | Backup 517 instead of 466 MB/s, commit p90 1.36 instead of 1.48 | As 5 times the median instead of 3, not timed by itself |

Not built: NVMe capsules of 64 KiB, which would save large commits a round trip but quadruple the memory that a queue holds
outside the budget; interleaving a commit's reply with a large read's data; and flushing a partial block without reading the
rest, which 512 B writes need in order to cost no more than 4 KiB writes.

## Other loads on commit 77eaf3c

| Load | p99 | CPUs stolen |
|---|---|---|
| `reference` | 0.94 | 0.35 |
| `pause-two-drives` | 0.98; 2.3 in the worst second | 0.22 |
| `forwarded` | 1.21 | 0.13 |

## Client memory

One budget per worker let a throttled volume or stalled writes take all of it. Reads and writes now have separate budgets, and a
volume may take more only while it holds less than what is free. A separate budget for limited volumes was rejected, because an
operator can limit every volume.
