# Overload, and collection that keeps ahead

The 60 s reference benchmark at 250,000 writes/s had a p99 of 0.16 to 2.2 s, where a 10 s run had 0.9 ms. Stored bytes
hovered at 92% to 102% of a group, and space backpressure stopped all of its shards for up to 8 s with half of the CPUs idle.

The figures are from single runs of the `saltmarsh` profile on a machine that also ran builds, which took up to 6 of the 13
background CPUs. They show behavior under CPU shortage, and are not peak rates.

## Causes

| Cause | Change |
|---|---|
| A pass relocated at most a share of the free space, which flush used up. A pass takes 0.3 s or more whatever its size, so collection was slowest when space was scarce. | Flush stops at 97.5% (now 98%), and the rest is for relocation. |
| Collection had no priority over flush for the CPUs. | The same: a flush that waits for space frees them. |
| Segments in flight were not counted as stored. | They count from the start of their job. |
| The only actuator was the admission of writes, for a whole group at once. | The write buffer absorbs a delayed flush: 2 GiB are over 3 s of a group's writes. |
| The hottest shard's cycle was serial: 113 ms to mark, 389 to relocate, 207 to upload, 84 to copy the root and 259 to delete, for 76 MiB reclaimed. | The next pass does not wait for the last two steps, and 8 reads are in flight instead of 3. Relocation then took 222 ms, on a quieter host. |
| Idle passes started together, each with at least an eighth of the free space, and reached 105% to 111%. | They divide half of the free space by their shares. |

With flush pacing, the shared write buffer and the admission queue, 30 s at 250,000 writes/s had a p99 of 2.4 ms, and the
worst second 16 ms, with the profiler running. Stored bytes were 93% to 97% in undisturbed seconds.

## What failed

- **A budget of at least 5%, then 7%, of the shard, whatever the free space.** It cured the slow collection, but when the
  background threads were confined to 2 CPUs, every shard relocated at once and stored bytes reached 105%. With budgets
  from the free space, and running passes counted, a similar test stayed at or below 99%.
- **A minimum flush rate of one segment per second and shard.** It was meant to guarantee progress. When uploads hung for
  10 s it added 1% of the capacity per second, up to 112%. It is now one segment in 5 s, and only with none in flight.
- **A third of the free space per heartbeat, from figures that were up to 300 ms old.** At 500,000 writes/s that needs 4% of
  the capacity, and 1 to 1.4 GB stayed unflushed. In the simulator it let a small log fill, in 1 seed of 8,000. The figures
  are now distributed as soon as they are collected, the gain is a half, and it doubles while the log throttles writes.

## Throttling

Backpressure delayed a shard's writes in arrival order, so a light volume waited behind up to 768 KiB of a heavy one's.
Now it sets a rate limit for each volume. The limit is exponential in the backpressure, because the old quadratic one
would put the equilibrium of 125 volumes next to the stall (computed).

The write buffer is shared by water-filling: every shard has room to double, and the rest goes to the heaviest. A limit
proportional to the free memory is simpler, but was rejected on paper: with 16 throttled shards its loop gain is 3 or more,
through a delay of 100 to 200 ms.

| Load | Result |
|---|---|
| 500,000 offered, then 1,200,000, then 250,000 | 393,000 and 397,000 achieved. Unflushed bytes stayed below 2.2 GiB of 4 GiB, and 1 to 10 of the 32 shards were throttled, none stalled. In the last phase p99 was 3.5 ms in the first second and 1.0 ms in the next. |
| 450,000 offered, background threads on 2 CPUs for 6 s | 78,000 to 122,000 achieved, 5 shards throttled, none stalled, and stored bytes at 93% to 98%. |

The reserve follows the backlog, so it is largest when the CPUs are the limit, and write amplification then rose from 1.45
to 1.6. [A lower cap](#what-limits-the-peak) removed most of that. A reserve from the rate and the lowest latency seen was not built.

## Batches of bounded size

With [network threads](network-threads.md), twice the peak rate gave only 62% of the peak, while every class of thread had
idle time. A backlogged worker put the whole window of each of its 8 shards into one batch, up to 6 MB. That leaves the
cache, and encoding, sending and writing then run one after another. One array alternated between the variants, in a closed
loop at depth 32,768:

| Variant | Thousands of writes/s |
|---|---|
| No limit | 325, 318; later 340, 306 |
| 16 KiB per shard and batch interval | 461, 451. Rejected, as it limits one volume to 66,000 writes/s (computed). |
| **128 KiB per batch, divided by water-filling, and the next batch at once (chosen)** | 430, 453 |
| The same with 48 KiB | 432, 473 |
| 128 KiB, and at most 256 KiB of open requests per connection instead of 32 MiB | 511, 469. Rejected, as one NVMe/TCP queue carries many volumes and large requests. |

At depth 2,048 the limit changes nothing: 435 and 405 with it, and 446 and 424 without.

## A borrower kept the write buffer

Seed 297671, 1 of 300,000, starved a shard for 10 s. A shard's limit followed its fill down, but it could refill what it had
flushed, at up to 3.6 MB/s per volume. With a slower flush it therefore never returned borrowed memory, and its sibling
stayed below its own share. A shard above its granted limit now refills only half of what it flushes.
`Flush.BackloggedShardReturnsBorrowedMemory` ended at 2.8 times the share before the change.

## Abandoned requests

Seed 101453 starved a volume for 10 s. Its hosts reconnected and resent after 300 ms, and the shard was throttled to about 20
pieces per second, so it served only writes whose connections had closed.

| Attempt | Result |
|---|---|
| Drop a closed connection's requests from the router and the volume limiter | The seed still failed. We had inferred this cause from the log, and it was half of it: the owner's admission queue held 768 KiB of such writes, which is over a second of work. |
| Also cancel at the owner | Not built. It needs a message to the other controller, and a rule for a retry of a cancelled piece. |
| **Also keep the backlog in the router: a volume with a write open for 50 ms starts no more (chosen)** | The seed passes. `BacklogOfAClosedConnectionDoesNotDelayItsSuccessor` takes under 1 s, and over 4 s without either half. |

Review corrected the first version in two ways. It stopped a large write between pieces, but one piece keeps the whole buffer
of up to 32 MiB in memory, where the write buffer counts 64 KiB; a request now runs to its end once it has started. And it
closed the window for the whole shard, also while retries waited for header replay after a takeover; the age is now per
volume, and ignores retries.

## What limits the peak

At the closed-loop peak the 8 background CPUs are 90% busy, at 14 to 15 us per write. The foreground has room: it serves
650,000 writes/s, at 39 us of CPU per write, for the seconds in which the write buffer fills. The reference skew puts 55% of the
data and the traffic on group 0, so only that group's shards are throttled.

One array alternated between the variants in phases of 4 or 5 s. Figures in one row were taken minutes apart; rows differ in
the host's speed. Rates are in thousands of writes/s.

| Variant | Rate | Without it | Verdict |
|---|---|---|---|
| Victims count as freed when their deletion starts | 454, 479 | 455, 457 | Kept; it is what the drives do |
| That, and a reserve of at most 15% of the spare space instead of 30% | 494, 490; 502 | 455, 457; 454 | Write amplification 1.50 instead of 1.64. We chose 20%. |
| The same with 5% | 387 | 502 | Amplification 1.39, but flush waits for space, and a third of the background is idle |
| Target and flush limit of 97.5% and 99%, instead of 95.5% and 97.5% | 498, 497 | 478, 471 | With 97% and 98.5%, `StaysWithinCapacityWhileABacklogDrains` reached 102%. We chose 96.5% and 98%. |
| Passes of 10% of the allowance instead of 18%; of 30% | 467; 484, 478 | 502; 478, 471 | No gain |
| Flush may use 80% of the free space per heartbeat instead of half | 459 | 502 | No gain |
| A lower priority for the controllers' background threads; for those of the drives and the stand-in | 473, 481; 477, 493 | 478, 471 | No difference |
| `SCHED_BATCH` for all of them | 479, 466, 460 | 470, 460, 480 | Context switches fell from 13,700 to 7,700 per second, for no gain |
| `SO_RCVLOWAT`, so that a strip wakes its receiver once | 445, 441, 465 | 470, 460, 480 | Worse. We had expected 16 wake-ups per strip, and there are under 2. |
| Background threads may use the controllers' polling CPUs | 314 to 418 | 476, 493 | Worse |
| The same under `SCHED_IDLE`; on all CPUs | 471, 507; 494, 471 | 476, 493 | No gain |
| No polling, and a batch interval of 400 us | 462, 469, at 52 and 50 us | 476, 493, at 55 us | Rejected as an overload mode: one throttled volume would slow all others |
| At most 32, 128 or 512 open requests per NBD connection, at depth 32,768 | 545, 514, 520 | Not taken in a steady state | Not kept: twice the peak already holds over 90% of it |

Commits aaa469e and 3059fbc, before and after the kept changes of this section, alternated three times on a slower VM. The
gain is about 5%, and the ranges barely separate.

| | Before | After |
|---|---|---|
| Depth 2,048 | 332, 330, 350 | 360, 380, 348 |
| Depth 8,192 | 319, 329, 335 | 345, 359, 337 |
| Its write amplification | 1.61, 1.62, 1.62 | 1.52, 1.53, 1.54 |

A collection pass at the peak takes 30 to 45 ms to mark, 80 to 150 to relocate, 105 to 180 to upload, 50 to 90 to copy the root
and 77 to 130 to delete. At 250,000 writes/s these are 6, 40, 75, 29 and 55 ms.

The background profile at the peak, in CPUs, of 7.2:

| Work | CPUs |
|---|---|
| Page sends, with the receiver's TCP input | 1.5 |
| Receives, of which 0.9 is the copy | 1.6 |
| Packing, parity and checksums in the controllers | 1.4 |
| Map merges and collection | 0.5 |
| Checksums in the drives | 0.1 |
| Files, HTTP, allocation and scheduling, with no function above 0.15 | 2.1 |

Prefetching whole blocks and `memcpy` took the packing copy from about 1,350 samples to 1,060, of 21,000, and gave half of that
back in the step before it. Prefetching a memtable's records and hashing the drive's sets of keys address 2% and 1% of the
profile, and were not timed by themselves. Padding nearly full strips to one size, which spares a file resize, was committed in
9279e98 and removed, because the space accounting omitted the padding.

45 us per write needs 580,000 writes/s from these 26 CPUs, so 12.5 us in the background. Not built: segments that take turns
between the groups, which would even out their fill (about 7%, estimated), and packing on idle workers while flush is behind
(at most 14%).

The `overload` scenario used to report a drain of 1.8 to 2.2 s. That included the second for which the load generator goes on
sending after its phase, which it now subtracts.
