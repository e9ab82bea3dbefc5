# Bulk reads outside the workers

## Problem

With [the scheduler](request-scheduler.md), commits in the [database mix](database-mix.md) still had a p99 of about 2 ms, and a backup got
under 500 MB/s. **The changes below raise the backup's rate, but do not reach a p99 of 1 ms.**

All figures are from the `saltmarsh` profile on a 32-core AMD EPYC VM, in us unless stated. Its speed changed within seconds: on one array
the median commit went from 567 to 923 us. A temporary build recorded each loop iteration and each stage of each request for 1 s.

## Where the time went

| Stage of a commit of up to 16 KiB: p50, p99 (e7df621; 0.27 CPUs stolen) | Beside a backup of 341 MB/s |
|---|---|
| Load generator's delay | 11, 171 |
| To the worker | 62, 427 |
| Scheduler | 0, 1 |
| Wait for the batch | 59, 354 |
| Quorum | 461, 1,290 |
| To the client | 79, 559 |
| Total | 697, 2,512 |

So the order of service was right, and the tail was queueing for CPUs. The backup's worker was 88% busy and its network threads 76% and 91%,
against 51% to 64% and 60% to 72% for the others. With checkpoints too, that worker saturated, and p99 was 512 ms. Three costs were unexpected:

- 75,000 page reads caused 126,000 strip reads. Four chunks with their trailers exceed the stripe unit of 16 KiB, so a strip held three.
- The worker assembled every partly written block before a flush, although a log's later commits complete nearly all of them.
- Sending a backup's replies cost the network threads more than receiving its strips.

## What each change gained

Each row compares single phases of 2 s, on one array except for the first row, and without encryption. Differences of under 5 points or
50 us are within the noise.

| Change | Before | After |
|---|---|---|
| Neighbouring keys stay in one strip (256 KiB; later 128 KiB, so that parity finds a row in the cache) | 126,000 strip reads/s | 88,000 |
| The flush job assembles completed blocks | Workers 64% busy | 59% |
| Reads of up to 40 KB share the log connection, instead of 9 KiB (33 KiB was kept) | p50 599 | 575 |
| A strip read waits up to 300 us for an append, instead of 120 | p50 583 | 551 |
| Segments go to the drive group of their log | Network threads 60% busy, p90 831 | 55%, 700 |
| One search of the map per range, instead of per block | 7.5% of a worker | About 7%: cache misses remain |
| A background thread fetches a backup's pieces, with a window of 768 KiB | 500 MB/s, p90 948 | 695 MB/s, 1,110 |
| **A sleeping thread also sends its replies** | 695 MB/s, p90 1,110 | 810 MB/s, 865 |
| In the whole mix, fetching threads that run no flush | Backup 537 MB/s | 649 |
| They ask for time slices of 200 us | Sending a reply: p99 4,902 | 1,304; one pair |
| They use the drives' bulk ports (not kept; 0.5 CPUs stolen) | 612 MB/s | 279 |

An earlier attempt at background fetches had failed. It kept the window of 256 KiB, the copy that joined the pieces, and the sends.

With encryption, one array drew all of the following options at random every 60 ms. The table has a median regression over 630 such slices,
with standard errors of about 11 us at p50, 135 at p90, 300 at p99 and 20 MB/s. The base is 762, 2,123, 4,065 and 482 MB/s, at a batch
interval of 160 us and without the pause.

| Option | p50 | p90 | p99 | Backup |
|---|---|---|---|---|
| **Bulk transfers pause above 110% of the mean count of open sparse pieces** | -18 | -388 | -928 | -40 |
| Above 85% | -28 | -365 | -877 | -55 |
| **Fewer reads per step unless many wait** (kept as a limit by waiting time) | -6 | -253 | -605 | +12 |
| The worker fetches backups itself | +31 | +333 | +377 | -60 |
| The network threads send them | +6 | +90 | +194 | +6 |
| Only 9 KiB share the log connection | +26 | +48 | +184 | -18 |
| Strip reads wait for one batch instead of two | 0 | +98 | +404 | -3 |
| A read window of 4 pieces instead of 6; **of 10** | -4; +12 | +89; +121 | +138; -70 | -85; +28 |
| Batch interval 120 us; 220 us | +9; +19 | +96; -25 | +172; -116 | -37; -11 |
| Reads are decoded one iteration later | -20 | +29 | +119 | -3 |

A second such run was overloaded, so only its medians count. No pause: +42 us. A read window of 12 pieces: +2 us and +64 MB/s. A write window
of 6 pieces: +92 us for 113 MB/s more of checkpoints. Passing page reads that had waited 200 us to the bulk read threads: +15 us, 61 MB/s less
backup, and no visible relief, so it was not kept.

## Faults found on the way

| Fault | Fix |
|---|---|
| Over NVMe/TCP, commits above 16 KiB arrive out of order. One that lost its stream waited behind the checkpoint, as did all that overlapped it: a median of 2,491 us in the scheduler. | Streams are tracked per volume, with their last requests out of order and their start: 32 us |
| In an overload a log became backlogged, and bulk transfers got a window that grew with the commits' queue. | Logs stay sparse, and that window shrinks with the piece size. Not timed separately. |
| `StarvationTest` showed a flow without a reply for 0.7 s. Logs kept the shard's oldest write above 50 ms. | 128 KiB are guaranteed to the backlog. |
| A read or a commit waited behind large requests that waited for memory. | Small requests pass them. On NBD nothing can pass a write, whose data comes first in the stream. |
| Polling threads left their CPU for 6 to 31 ms with no steal. A profile showed unrelated processes on those CPUs. | None here. Such runs say nothing about a design. |

## Against a5c42ec

`benchmarks/run.py 'database*:5' --server-binary OLD --server-binary NEW`, in the order shown, on four arrays. The last two had phases of 6 s.
a5c42ec does not encrypt. Latencies are p99 in ms.

| Commit | Scenario | To 16K | Over 16K | In checkpoint | In backup | Page reads | Bulk MB/s | Backup | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| a5c42ec | `database` | 33 | 33 | 55 | 7.1 | 33 | 509 | 74 | 0.01 |
| a5c42ec | `database-shared` | 84 | 84 | 113 | 4.6 | 4.9 | 470 | 62 | 0.02 |
| a5c42ec | `database-nvme` | 59 | 59 | 112 | 4.7 | 4.7 | 472 | 61 | 0.02 |
| a5c42ec | `database-shared-nvme` | 97 | 99 | 120 | 23 | 74 | 382 | 62 | 0.04 |
| About 6db8592 | `database` | 2.0 | 2.0 | 2.5 | 1.7 | 3.0 | 1,011 | 688 | 0.02 |
| About 6db8592 | `database-shared` | 397 | 381 | 166 | 610 | 412 | 673 | 355 | 0.01 |
| About 6db8592 | `database-nvme` | 1,450 | 1,450 | 1,532 | 578 | 1,442 | 596 | 304 | 0.0 |
| About 6db8592 | `database-shared-nvme` | 2.2 | 3.0 | 9.5 | 2.5 | 3.4 | 928 | 603 | 0.01 |
| 9194aa9 | `database` | 3.5 | 3.6 | 4.6 | 3.6 | 4.8 | 849 | 564 | 0.21 |
| 9194aa9 | `database-shared` | 19 | 19 | 115 | 11 | 47 | 752 | 495 | 0.37 |
| 9194aa9 | `database-nvme` | 668 | 672 | 61 | 774 | 631 | 471 | 217 | 0.37 |
| 9194aa9 | `database-shared-nvme` | 121 | 121 | 152 | 159 | 132 | 288 | 92 | 0.66 |
| a5c42ec | `database` | 377 | 371 | 795 | 18 | 684 | 421 | 64 | 0.09 |
| a5c42ec | `database-shared` | 70 | 69 | 114 | 5.8 | 21 | 437 | 68 | 0.26 |
| a5c42ec | `database-nvme` | 1,729 | 1,729 | 1,884 | 1,589 | 1,761 | 400 | 55 | 0.04 |
| a5c42ec | `database-shared-nvme` | 307 | 309 | 336 | 115 | 305 | 322 | 53 | 0.03 |

Commit 609e417 had 1.8, 1.8, 2.0, 1.7, 2.1, 898 and 593 in the first 6 s of `database`, with 0.02 CPUs stolen.

**The mix can still saturate a worker for seconds**, and p99 is then 0.1 to 1.4 s. Three of the eight phases had a worse commit p99 than a5c42ec's, which
saturates too. Encryption took back most of what
these changes saved: it is 11% to 13% of each worker's CPU. The busiest worker has 30% of the requests, and is 86% to 95% busy. One that is behind
works on cold memory, and needed about 1.4 times the time per byte to encode. The rest of its profile is flat. Commits and page reads alone had a p99
of 0.96 to 1.7 ms in phases with under 0.25 CPUs stolen, with the load generator 65% to 80% busy. So 1 ms needs more workers than this machine has
CPUs for, or moves of shards between the workers of different drive groups. Bounding the writes that start per step, so that they are encoded while
in the cache, was not tried.

## Other loads on 609e417

One run each. The first four shared an array.

| Load | Result | Stolen |
|---|---|---|
| 512 B writes at depth 2,048, 10 s | 378,000/s; formerly 227,000 | 0.07 |
| 4 KiB writes, the same | 401,000/s, with unflushed bytes growing by 221 MB/s | 0.14 |
| `reference`, `forwarded`, 6 s | p50 535 and 927; p99 2.5 and 397 ms | 0.33, 0.40 |

| p99 divided by the undisturbed p99, 4 s | 4 KiB writes, reads | 256 KiB writes, reads | Stolen |
|---|---|---|---|
| `backlog-throttled` | 2.33, 2.74 | 2.47, 1.97 | 0.08 |
| `backlog-throttled-nvme` | 0.91, 1.01 | 1.01, 1.03 | 0.10 |
| `backlog-stalled` (reads) | 0.98 | 0.91 | 0.03 |
| `backlog-stalled-nvme` (reads) | 1.16 | 1.36 | 0.01 |

The first row had one second with a p99 of 8 to 10 ms. The probes start while the backlog's first 512 MiB arrive, which may be the cause.

## The size of a bulk send

The figures above are for sends of up to 2 MiB. A revocation cannot take back a send in flight, and promises to leave at most 1 MiB of output,
so the limit is now 704 KiB, which leaves room for the rest of a 256 KiB chunk. Resetting the connection instead would make QEMU reconnect.
The effect on throughput has not been measured.
