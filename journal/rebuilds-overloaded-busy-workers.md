# Hedged rebuilds overloaded busy workers

**Found by** the developers: after small reads of all volumes could be rebuilt from parity, the bulk rate of `database` was
[4% to 21% below 0.6's](cost-of-the-0.7-fixes.md), and single phases had a commit p99 of over 100 ms.

**Cause.** The hedge delay followed the median read latency. Beside bulk transfers, each drive's log thread is late in turn while the
median stays low. Every late read then started 12 more on a worker that was over 80% busy, which made further reads late. In 0.6
half of the volumes could not rebuild small reads, which hid half of this.

## Finding it

A temporary build, which is not in the history, read four switches from shared memory. Each of 3 arrays on a 32-core EPYC VM ran all 16
combinations in random order, for 5 s of `database` each. The table has the change of the mean bulk rate on each array, in MB/s.

| Switch | Change |
|---|---|
| Serial map lookups for partial blocks, as in 0.6 | -26, -9, +11 |
| No collection passes that count growth near the purge threshold | +47, +17, -4 |
| **A hedge delay of 20 ms** | +90, +104, +21 |
| No memory limit for collection | +24, -7, -16 |

Reading the code had suggested the map lookups and the extra collection passes. A bisection would have been misled: the
rate varies more between arrays than between the two releases.

## Options

Each has 12 phases of 5 s, in random order on 3 arrays. The 15 phases of 0.6 are from 3 arrays that alternated with them.

| Hedge delay | Bulk rate: median, lowest, MB/s | Commit p99: median, highest, ms |
|---|---|---|
| 0.6 | 320, 167 | 14.5, 383 |
| Before the fix | 296, 240 | 11.2, 140 |
| **Follows the tail, up to 20 ms** | 337, 275 | 9.0, 22 |
| Follows the tail, up to 3 ms | 335, 308 | 10.0, 163 |
| Always 20 ms | 375, 276 | 7.2, 21 |

A constant 20 ms is best here, but the reads of a drive that is permanently 10 ms slow would never be rebuilt. A limit on concurrent
rebuilds was not built: four at once can still send several times the worker's other reads.

**Fix.** A late read raises the delay by a quarter, unless its drive is one of the last two that were late, which parity can avoid.
Every answered read lowers it by a thousandth of that.

**Cost.** Just after such load, the first reads of a paused drive wait up to 20 ms. The read p99 of `pause-200ms-reads` was 7.2, 3.4 and 9.5 ms,
against 12.1, 4.6 and 9.0 ms in 0.6. That of `read-mix` was 3.5, 4.5 and 18.8 ms, against 27.9, 4.4 and 25.0 ms.

An independent model tester found the bad case: with all drives pausing for 30 ms in turn, read p99 is 20 ms, against 1.4 ms in 0.6. The delay falls
with each read and not with time, so at 200 reads/s a drive that is 15 ms slow is not avoided for a while afterwards.

**Test.** `StripReadTest.BriefDelaysOfAllDrivesInTurnCauseFewRebuilds`.
