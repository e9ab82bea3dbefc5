# Bulk limits from the delay on every worker

## Problem

The [database mix](database-mix.md) needs a commit p99 of 1.5 ms beside 800 MB/s of bulk data. **The changes below do not reach that, and
their effect on a whole array is unmeasured.** All figures are single phases of 2 to 4 s on the `saltmarsh` profile.

## Roofline

Commits are 820 MB/s, which become 2.1 GB/s of fragments, and page reads are 960 MB/s.

| Resource | 7f25117a, 4 busy workers | 8 workers and 4 append threads |
|---|---|---|
| Workers, busy | Saturated | Mean 78% to 81%, busiest 84% to 93% |
| Append threads; drives' log threads, two per CPU | | 64% to 68%; 38% |
| Load generator | | Mean 50%, busiest 68% |
| Log device bandwidth, with 370 MB/s of checkpoints (computed) | | 21% |
| `database`: commit p99, bulk MB/s (0.1 CPUs stolen) | 905 ms, 299 | 6.7 ms, 867 |
| `database-nvme`: the same, up to 16 KiB and above | | 3.2 and 4.9 ms, 910 |
| Commits in a checkpoint: `database-shared`, `database-shared-nvme` | | 3.8 ms, 19 ms |

The workers remain the limit. Their profile is flat: socket calls 30%, encryption and decryption 5%, map look-ups 4%, copies 3%.
Single workers had almost no idle time for up to a second, and commits of the volume being backed up had a p99 of 12 ms.

## Changes

| Change | Evidence |
|---|---|
| An ordinary request starts without entering a queue, and idle flows are reused | Starting a write took the scheduler 4% of a worker in the reference profile, about 0.6 us. The new path was not profiled. |
| Sparse reads and writes limit both windows | A backup beside commits alone had no limit below 4 MiB. Unit test only. |
| The lowest limit of any worker applies to all | A bulk load on a worker without commits had none either, although it shares their log stream. Unit test only. |
| The read window's floor is 256 KiB instead of 10 pieces | The floor, not the delay, set a backup's rate. A backup beside commits can now be slower. |
| The baseline is measured during a periodic probe | It was never updated under a lasting backlog. The probe costs at most 3% of the bulk rate (computed). |
| NVMe capsules of 64 KiB instead of 16 KiB | Commits over 16 KiB took 112 us more than smaller ones at p50, against 44 us over NBD. Waiting commands reach a worker's bound of 1 GiB up to 4 times sooner. |

Both runs with these changes had 1.5 to 7 CPUs stolen. Commits and page reads alone then had a p99 of 0.6 and 0.9 s, and `database` 2.3 and 2.8 s, so they compare nothing.
Bulk transfers fell to between 54 and 284 MB/s, and the data was verified.

## Not built

| Option | Reason |
|---|---|
| Compressing and encrypting large writes on other threads | `encode_payload` is 6% of a worker, and checkpoints are under a third of its bytes. The append threads already do the coding. |
| Learning the baseline whenever a window is at its floor | An overload would inflate it, and the window would not return to the floor. |
| Strip reads sent with the append threads' batches | The best remaining candidate. Each of about 88,000 strip reads/s costs a worker a send and a receive, an estimated 10% of its time. |

## Request sizes

Closed loops of 0.6 s on 32 volumes, with 512 requests or 64 MiB open, just after the run with stolen CPUs. In MB/s.

| Size | NBD write | NVMe/TCP write | NBD read | NVMe/TCP read |
|---|---|---|---|---|
| 512 B | 286 | 203 | 249 | 219 |
| 4 KiB | 1,230 | 1,060 | 1,462 | 1,484 |
| 64 KiB | 1,844 | 1,563 | 3,801 | 3,507 |
| 1 MiB | 1,482 | 1,288 | 3,202 | 2,674 |
| 4 MiB | 2,013 | | 3,013 | |

The largest gap is in small NVMe/TCP writes, most of which cross between workers. That path is unchanged.
