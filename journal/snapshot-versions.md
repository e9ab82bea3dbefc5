# Versions in the block map, and the snapshot barrier

## Problem

Snapshots, clones and rollbacks must take constant time, cost commits and reads almost nothing, and number 50,000 without slowing a
takeover. A checkpoint has 8 KiB, and the record header is full. [snapshot-catalog.md](snapshot-catalog.md) covers the control plane.

## Options

Only the chosen options were built. The others were rejected by reasoning.

| Question | Option | Verdict |
|---|---|---|
| Where are snapshots recorded? | A table in each shard, changed by log records | It does not fit a checkpoint, must be read at takeover, and must be reconciled with the catalog after a crash. |
| | **Only in the catalog; a shard has one generation** | Chosen. Deletion needs no log space. It takes two commits, so that no restore offers a snapshot whose blocks are gone. |
| How does a clone find its source's blocks? | Keys of its own, and a fall-back to the parent | One look-up per ancestor, and every rollback can add one. |
| | **One key range per family, with the branch in the version** | Chosen. One look-up at any depth, and chunk checksums stay valid. Clones dilute each other's map pages. |
| Generations in the write buffer | In the memtable's key | Discards and partial blocks would each need a version. |
| | **A marker ends the memtable** | Chosen. Neither changes, and the snapshot is flushed at once. It costs one small segment per shard. |
| What does the barrier hold? | Acknowledgments and visibility of appended writes | Saves at most one commit latency, but needs a second queue on the path of every write. |
| | **Admission** | Chosen. The owner answers when the marker is ordered, so the hold is one round trip between workers. |
| Who runs it? | The control threads | They sleep, and also encode catalogs and status. |
| | **A worker, through the routers** | Chosen. The requests bypass the scheduler, whose window the held writes fill. |
| Space per snapshot | Counters updated by flush | Flush would have to look up every block that it replaces. |
| | **Counted by passes and map scans** | Chosen. Views are numbered depth-first, so the cost per entry does not grow with their number. |

## What went wrong

- "The newest run with a visible version wins" is false for relocated blocks: collection can move an old version above a newer one in the
  base run. Such a run now has a flag. Without it, 26 of 40 simulator seeds fail.
- A shard that was taken over from old log devices could be below the generation of an active snapshot. Its new writes then entered the
  snapshot, and those to clones were invisible (4 of 4 seeds). A new owner now repeats the last marker before its first write.
- Version 1 joined the tombstones of consecutive volumes. Pruning one as part of a purged volume would have exposed discarded blocks of the next.
- Rescanning a family whenever its views change would keep a large map being read under a schedule. Those scans now take at most 5% of the time.
- The release of a barrier confirms the epoch. No test needs that, as every unplanned change of owner also ends the leader's view.
  It stays, so that the barrier does not depend on this.

## Cost to arrays without snapshots

The map has the same size: 6.20 bytes per entry before and after, at 45 million entries. A pass costs more CPU, as an entry in memory grew
from 32 to 40 bytes and is checked for pruning. The table has the user time of the map's functions in
`block_map_benchmark --entries 20000000 --update-fraction 0`, which writes the map twice. Each pair ran at once on a busy machine.

| Code | Before snapshots | With them |
|---|---|---|
| 3593889 | 2.1 s | 2.7 s |
| With a shortcut for stacks of one block, and a prefetch of the segment table | 1.9 s | 2.3 s |

That is about 20 ns per entry, in a pass of about 160 ns. The mark phase got slower with the prefetch, which was removed and not measured again.

## Measurements

`benchmarks/run.py 'snapshot*'` on the `saltmarsh` profile, with 2.25 GiB per local disk (22.5 GiB of capacity) and 1 GiB logs. Run 1 was on the code of
48aa793, and the others on 734f962, with encryption. All data was verified. Latencies are in microseconds.

### A snapshot of 400 volumes every 10 s, at 250,000 writes/s

Each run has 3 snapshots, and keeps the newest. Live data peaked at 13.5 GiB for the 8 GiB working set, which the reference capacity of 15 GiB would refuse.

| Run | Seconds | Stolen CPUs: undisturbed, with | p99: undisturbed, with | Ratio | Maximum: undisturbed, with | Write amplification |
|---|---|---|---|---|---|---|
| 1 | 25 | 0.08, 0.03 | 6,881,279; 1,231 | Invalid | 9,563,311; 96,053 | 1.17, 1.25 |
| 2 | 30 | 0.01, 0.01 | 1,191; 843 | 0.71 | 32,707; 20,164 | 1.13, 1.28 |
| 3 | 22 | 0.73, 0.30 | 3,151; 1,847 | 0.59 | 24,888; 76,979 | 1.13, 1.23 |
| 4, on the array of 3 | 22 | 0.32, 0.26 | 1,695; 1,863 | 1.10 | 16,898; 110,679 | 1.15, 1.26 |

Run 1 had not preallocated the larger disks and bucket, and collapsed before its first snapshot. Ratios below 1 are the host's noise.

In the seconds that contain a snapshot, the maxima of runs 2 to 4 were 1.5 to 14 ms. The worst seconds came 8, 2 and 3 s after a snapshot, so no
barrier caused them. Their cause was not found. Those of runs 3 and 4 are about when the previous snapshot is removed and every shard
starts a pass, but the warm-up of run 2 had maxima of 89 and 72 ms without any snapshot. In run 2, the controllers' background threads used 1.9 CPUs instead of 1.0.

At 25,000 writes/s and 10 snapshots of all volumes per second, p99 was 647 and 571 in two runs, and the maximum 2,528 and 3,792.

### Reads of a volume with 256 snapshots

Time per read over that of a volume without snapshots. Each has 16 MiB, overwritten about 110 times, and a cached map.

| Run | Queue depth 1 | Queue depth 64 |
|---|---|---|
| 1: two shards, phases of 1 s | 1.00, 0.98, 0.99 | 1.14, 0.88, 1.29 |
| 2: one shard, phases of 2 s | 0.98, 0.99, 0.98 | 1.15, 1.35, 0.97 |

The mean at depth 64 is 1.13. The client was not pinned, and the rate of the plain volume alone varied from 123,000 to 187,000 per second.
A map that fits the cache only without its old versions would cost one more drive read per block. That case was not measured.

### 50,000 volume snapshots

125 snapshots of 400 volumes. Controller 0 is killed at 250,000 writes/s.

| Array of run | Longest stall: without, with | Takeover, s | Slowest snapshot | Clone | Rollback |
|---|---|---|---|---|---|
| 1 | 650, 141 ms | 0.4, 0.1 | 150 ms | 92 ms | 99 ms |
| 3 | 251, 301 ms | 0.1, 0.1 | 140 ms | 58 ms | 98 ms |

## Checks

2,700 seeds of the simulator's snapshot schedule found no fault of snapshots. One failed a read of a volume without snapshots, after three
local disks had failed and the bucket was emptied. The store's property test with snapshots passed 2,000 cases.
