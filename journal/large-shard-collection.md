# Collection on large shards

A pass read the map in 2 serial round trips per partition, 220,000 for 3.7 TB. It listed the blocks of 1/64 of the shard in
memory, wrote 2 segments at a time, and was lost with any change of owner.

All figures are single runs of `block_map_benchmark` on a machine with a load average of 40 to 70, where the CPU time of the same
work varies by a quarter. The simulated I/O time is exact.

| One pass over 3.7 TB, which frees 47 GB | I/O | CPU | Writes/s sustained | Peak memory |
|---|---|---|---|---|
| Before | 205 s | 140 s | 33,000 | 805 MiB |
| Reading 8 partitions per request and 8 requests ahead; steps | 100 s | 109 s | 55,000 | 473 MiB |
| Also 500 MB of segments in flight | 19 s | 139 s | 72,000 | 1,242 MiB |

The same two versions give 48,000 and 60,000 writes/s on 14.7 TB, in 453 and 1,171 MiB. That map and its successor need 50 GB, so
the benchmark built 6% of the entries with all the segments. An average shard of the customer gets 8,000 writes/s, and one with
14.7 of the 120 TB gets 31,000. A pass runs on one thread, which is now its limit.

| 370 GB alone in the pool, 100,000 writes/s offered | Achieved | Longest stall |
|---|---|---|
| Before | 42,000 | 5 s |
| Read-ahead, room for the pass's peak, and 1 s of the measured write rate in flight | 92,000 | 5 s |
| At least the shard's share of 500 MB in flight, and a reserve of twice what is flushed during a pass | 99,900 | None |

The measured rate was a poor guide by itself: it is 0 for a new owner, and falls to 0 when flush waits for the pass.

## Resuming

| Option | Verdict |
|---|---|
| Keys in each segment, and a look-up per block of a victim | Rejected on paper: on a cold map that is a drive read per block. |
| A base run per range of keys | Rejected on paper: a segment would be in many tables, and the live sets, holds and restore rely on one. |
| **The output so far as runs that readers ignore** | They hold their segments like any run, so nothing else had to change. |

Each step rewrites the footer, 28 bytes per segment of the shard. Steps of one block made the property test time out, so a step
is at least a segment.

## CPU per map entry

Decoding a page column by column, from a copy of the header that cannot alias the output, took 5.2 ns instead of 11.5. Encoding
column by column gained nothing (9.7 against 10.1 ns). Packing two values at a time gave 8.2 ns, but unchanged code was a third
faster in that run, so it shows no gain either.

## A cold map

`cold-map` at 250,000 requests/s makes 1.01 map reads per read. One run had a read p99 of 1.26 ms and a write p99 of 1.003 ms.
An earlier one, with the profiler and 0.23 CPUs stolen, had 2.6 and 1.8 ms. Prefetching the partitions of a new base run was not
built: at 120 TB they would be about 0.1% of the misses (computed).

With encryption and versions, the target of 1 ms for writes and 1.5 ms for reads is **missed**. At 8d92793, 20 s with 0.01 CPUs stolen
gave 1.80 and 2.80 ms. The workers are about 75% busy on average, with a flat profile: no function of the map has over 3%. We infer that
the busiest one saturates. One array of b5b7ff0 then alternated between temporary switches, in phases of 7 to 11 s with 0.03 to 0.11 CPUs stolen:

| Variant | Write p99, ms | Read p99, ms | Read p50, us |
|---|---|---|---|
| None, first and last phase | 3.1, 2.5 | 22, 4.5 | 647, 655 |
| Reads of the other drive group share packets for 150 us | 2.0 | 3.4 | 627 |
| A hedge delay of at least 2 ms | 1.17 | 1.54 | 607 |
| Map segments on the drive group of the log | 1.7 | 2.6 | 667 |
| That, with shared packets; with the hedge delay | 3.4; 5.9 | 125; 385 | 707; 723 |

The phases differ more than the variants can explain, as at most 40 reads a second were hedged, so none was kept. That build also skipped
the check of page columns that their width bounds. The check still took 2.6% of the workers, and the change was dropped.
