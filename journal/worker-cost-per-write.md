# A worker's cost per write

## Problem

One volume at 100,000 writes/s saturates its worker, at about 10 us per write. In a profile of 1,255 samples during the backlog, the
kernel's copy took 7%, the copy into the payload 6%, clock reads 6%, AES-GCM 5% and the range index 6.5%. The rest was flat.
Touching the bytes thus costs about 2 us, which is a lower bound for this design.

## Changes

| Change | Worker's us per write at queue depth 256 on one volume; at 16,384 on the controller's share of 100 |
|---|---|
| None | 20.7; 32.3 |
| Requests and results by reference, no lock or copy of the close monitor, one clock read fewer | 19.3; 31.6 |
| Also prefetching a backlogged flow's next requests | 19.5; 31.0 |
| Also a hash table for small ranges | Not measured alone |

These are medians of four alternating runs on 4 loaded CPUs, with the log's sends on the worker. Single runs differ by 30% or more, so the
table shows no gain beyond noise.

All three together, on one volume of the full-size array, in three alternating runs with up to 1.5 CPUs stolen:

| Offered, per second | Before | After |
|---|---|---|
| 100,000 for 2 s: thousands achieved | 99.6, 80.6, 72.6 | 99.9, 97.0, 99.8 |
| The same: p99, ms | 112, 475, 618 | 96, 180, 102 |
| 200,000 for 1 s: thousands achieved | 88, 106, 108 | 105, 114, 78 |

## Not tried

- A ring circulates up to 6.5 MiB of receive buffers during a backlog, more than the 2 MiB cache, which probably slows both copies.
  With fewer, one busy connection could starve the others.
- A write reads the clock about ten times. A cached time would affect the detection of pauses.
