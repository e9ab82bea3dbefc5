# The read path

## Problem

With 70% reads at 250,000 requests/s, a slow host gave a read p99 of 1 to 1.5 ms, and in some runs seconds. A slow drive
made the collapse likely. We had blamed the capacity of the busiest worker, whose profile was flat, and planned to trim its
code or move a shard. That was wrong in two ways: the network threads were the busiest, at 90%, and the collapse was a second
stable state, in which the worker is slower than in normal operation.

## Method

A temporary build read switches from shared memory, and counted each polling thread's busy time and each request's latency
there. One array changed the variant every 40 to 250 ms, in random order, within one phase of 6 to 14 s. Identical variants then
differ by up to 20 us at p50 and 2% in busy time, where phases of 1 s had differed by 100 us. Tails remain noisy. The host
withheld 0.3 to 1.4 CPUs. Busy time is in us per request, for all threads of a kind.

## Reads share the packets of appends

Each strip read had its own request and reply on its own connection: 350,000 of about 1.2 million messages per second
(computed). But a read also waits for an epoch check, which travels with the next append and returns with its reply. So the strip
read can travel in the same packets at almost no cost in latency.

| `read-mix` | Read p50, p90 | Workers | Network threads | Log threads |
|---|---|---|---|---|
| Own connections | 745, 1,135 | 10.1 | 26.2 | 22.5 |
| The request waits for the next batch | 635, 925 | 9.9 | 22.9 | 20.3 |
| **The reply also waits for an append's reply (chosen)** | 615, 865 | 10.0 | 21.9 | 18.8 |
| The request waits up to two batches, for a drive that the next one skips | 615, 945 | 9.9 | 21.2 | 18.3 |

In a later phase, answering epoch checks at once gave a read p50 of 435 us instead of 665, but a p99 of 2.4 ms instead of 1.9, and
15% more work for the log threads. We kept the shared reply.

Review found four faults in the first version. One read stuck in a local disk made its drive unavailable for good, because the
shared connection is never closed. The drive's deadline outlived the reply that it waited for. Nothing bounded the read bytes
ahead of an append's reply. And a rebuild never marked its sixth drive as overdue.

## The collapse

A worker that was 100 ms behind started every read in its windows, about 2,000. Each has 9 coroutine frames and a buffer, so they
left the cache, and a request cost 14 us instead of 9.5. The busiest worker's capacity was then below its 75,000 requests/s, and the
backlog never drained.

| Reads started per iteration; closed loop at depth 8,192 | Thousands of requests/s | Workers |
|---|---|---|
| 2,016 | 289 | 12.5 |
| 32 | 398 | 9.6 |
| **16 (chosen)** | 435 | 9.0 |
| 8 | 428 | 9.0 |
| 4 | 430 | 9.0 |

A limit on open reads would do the same here, but would limit the rate when reads are slow, as from the bucket. This limit follows
the CPU alone. It does not apply to the owner of forwarded reads.

## Smaller changes

| Change | Result | Kept |
|---|---|---|
| A rebuild asks 5 drives instead of 6 | With a slow drive, read p50 715 instead of 745 | Yes |
| Prefetching the map's page index and page | Workers 10.04 against 10.03. The look-up is 17% of their time, and the prefetches seem to cost what they save. | No |
| No `stat` before a read of a mapped strip | Log threads 16.1 instead of 18.8, and p50 20 to 40 us lower, but a truncated file would raise SIGBUS | No |
| `MADV_POPULATE_READ` as that check | 17.9; the same p50 | No |
| `pread` on up to 2,048 cached descriptors | 19.6 and 19.8 against 19.4 | No |
| Large requests at 170 MB/s per worker instead of 340; at 113 | `bulk-neighbors` p99 1,415 us instead of 1,665; 1,395 | 170 |
| Sends of at most 64 KiB instead of 256 | 1,665 in both | No |

On a real disk the log thread opened strip files itself. The promise check showed it blocked in `openat` on a hung local disk, which
stalled the log. Opens now go through io_uring. That change was not timed, and is not enough: io_uring starts a buffered read on the
submitting thread, which waits once the hung disk's request queue is full. `IOSQE_ASYNC` should avoid that, at the cost of a wake-up per
read, and was not tried.

## All changes together

Commits 4100720 and 6677a6a, which also differ in [scheduling](scheduling.md) and [allocation](buffer-allocation.md), alternated three
times on the slower VM. The first run had 1.7 CPUs stolen in `reference`, and the other five at most 0.1. Latencies are in ms.

| | Before | After |
|---|---|---|
| `reference`, p50 | 1.06, 0.73, 0.70 | 0.68, 0.63, 0.63 |
| Its p99 | 18, 2.4, 2.2 | 1.26, 1.25, 1.30 |
| `read-mix`, read p99 | 38, 1.13, 1.10 | 1.06, 0.81, 0.76 |
| The same at 350,000 requests/s | 1,237, 1,327, 8.2 | 1.3, 1.3, 1.1 |
| `slow-drive-reads`, read p99 | 3.4, 3.4, 2.7 | 1.2, 0.88, 0.80 |
| `bulk-neighbors`, p99 | 506, 733, 54 | 1.6, 1.7, 1.1 |
| `peak`, thousands of writes/s | 337, 379, 406 | 403, 403, 411 |
| The same at depth 8,192 | 298, 363, 362 | 366, 385, 389 |

The gain in the peak is within the noise. Not alternated, and not explained: the stall of `failover` rose from 0.15 s, in one run, to 0.30 s,
and that of `controller-killed` from 1.9 to 2.3 s.

## After the shared log stream and wide segments

Appends left the workers' connections, so each strip read had its own packets again. With 70% reads at 250,000 requests/s, workers were
86 to 88% busy and spent 43% of their time in ring submissions. We let a busy worker collect its requests to each drive for 250 us.
Each cell lists three alternating runs of 1 or 2 s. Latencies are of reads, in ms.

| | No delay: p50; p99 | Every request delayed: p50; p99 |
|---|---|---|
| Warm map, 250,000 requests/s | 0.52, 0.54, 0.52; 8.8, 3.6, 4.0 | 0.51, 0.57, 0.50; 6.8, 11, 4.2 |
| The same, two drives down | 2.1, 2.2, 2.8; 135, 92, 205 | 1.4, 1.9, 1.4; 29, 107, 17 |
| Cold map, 150,000 requests/s | 0.74, 0.70, 0.76; 2.3, 3.3, 2.6 | 0.95, 1.3, 0.98; 8.9, 4.0, 5.4 |
| The same, two drives down | 5.1, 3.4, 3.9; 134, 105, 145 | 2.5, 3.4, 5.2; 33, 120, 42 |
| Cold map, 250,000 requests/s | 10, 11, 15; 121, 118, 166 | 3.3, 14, 3.0; 154, 266, 114 |
| The same, two drives down | Both fall behind, at 187,000 to 219,000 requests/s | |

A worker sends only about 1,600 reads/s to each of 14 drives, so few requests meet, and a cold read pays the delay twice. Only rebuilds
therefore start a batch. That variant was not timed by itself. The append threads already send to every drive in each batch interval,
so the next step is to carry strip reads in their packets.
