# Bulk transfers on a saturated worker

## Problem

`database` had a commit p99 of 20 ms, and `database-nvme` 38 ms, with under 0.1 CPUs stolen. The seconds that
[an earlier run](delay-control-across-workers.md) showed did not recur. The slowest 1% of the NBD writes waited 11 ms in their sockets and
1 ms for the log. The busiest workers were 89% to 95% busy. Bulk transfers did not yield, for two reasons:

- The delay controller times a piece from its start, so it misses the wait for the worker. Its minimum windows also allow hundreds of MB/s.
- A surge paused a checkpoint until one of its requests had waited 100 ms. That counted as an overload, which gave it a window of 1 MiB and
  no pause for 500 ms. Only checkpoints waited that long.

## Options

Phases of 3 s on one `saltmarsh` array with 8 workers, with the options switched at run time and at most 0.08 CPUs stolen.
Each cell has the commit p99 in ms, and the bulk MB/s in parentheses. Without bulk transfers the p99 was 1.2 ms.

| Option | NBD | NVMe/TCP |
|---|---|---|
| Unchanged | 5.9 (1,113); 5.6 (1,051) | 2.6 (1,185), with a p99.9 of 23 ms |
| A saturated worker pauses bulk transfers in an overload too | 3.0 (1,005) | |
| Also, a timer that is 500 us late means saturation | 3.3 (1,040); 1.9 (1,070) | 3.5 (1,012) |
| **The same with 200 us (chosen)** | 1.7 (1,017); 1.7 (917) | 2.0 (806), with a p99.9 of 3.8 ms |
| Also, bulk transfers cause no overload | 2.2 (1,082) | |

The target of 1.5 ms is still missed. The unchanged code was faster here than in the first run, so only the rows compare with each other.

## Cost

Closed loops of random writes mix sparse and backlogged flows, and so pause too. On a `dev` array with 4 CPUs of a loaded machine, in pairs of 1 s:

| Size | Before, MB/s | After |
|---|---|---|
| 16 KiB | 372; 413 | 351; 387 |
| 64 KiB | 482; 319 | 459; 323 |

The p99 of the 16 KiB loops rose from 115 to 185 ms, and their median fell from 14 to 7 ms. This cost is unmeasured on the full-size array.
