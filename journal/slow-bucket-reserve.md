# A reserve for deletions in a slow bucket

## Problem

In `store-slow` (200 ms per request, 1% at 3 s), the pool was full after 11 s at 250,000 writes/s, and writes waited 7.7 s.

Dead segments leave the drives at once, but count as stored beyond 3% of the capacity until the bucket has deleted them. That
bounds the bucket's size. A deletion needs a root copy, a search for holds and the DELETE, each with its beacon checks: about 8 round
trips, or 2 s with the stalls (computed). At 1.3 GB/s that is 13% of the pool. The whole reserve of collection was limited to 28% of the spare
space, or 15% of the pool, and also holds the segments in flight. Flush then waited for space, and passes shrank with the free space.

## Options

`write_amplification_benchmark --overwrites 2 --size-divisor 16 --slow-bucket` models these latencies. One run each.

| Option | Time under backpressure | Peak unflushed | Amplification | Peak bucket use |
|---|---|---|---|---|
| Unchanged | 16% | 3.4 GiB | 1.29 | 104% |
| Dead segments count as free up to 20% | 0 | 1.0 GiB | 1.31 | 109%, beyond the documented 106% |
| The reserve's limit is 50% | 7% | 2.5 GiB | 1.32 | 104% |
| Its limit is 60%, and 40% for the part that follows the backlog | 0 | 1.2 GiB | 1.42 | 103% |
| A further reserve: the bytes flushed during a deletion, beyond 3% | 0 | 1.0 GiB | 1.46 | 102% |
| **Twice that (chosen)** | 0 | 1.0 GiB | 1.61 | 100% |

The fourth option would also raise amplification when CPUs are short. The chosen one changes nothing while deletions take under 0.5 s at
the reference rate. It has the most slack, which the model needs: the array stalled sooner than the model did.
A shard's measured deletion time can only double from one pass to the next, so that one pause of the bucket adds little.

## Wrong guess

The first model had one round trip per request, and kept up without any change. It missed the beacon checks, which double every latency.

## On the array

`store-slow:12 --warm-up 6`, one run with the local checkpoint: p99 0.98 ms, 1.2 ms in the worst second, and disks at most 90% full. Unflushed
bytes rose from 1.1 to 2.3 GiB.
So the rate is not shown to be sustained. `store-slow:30` on a slower host was stopped after 85 s without a report, for an unknown reason.
