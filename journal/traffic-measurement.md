# Measuring client traffic

## Problem

Clients of a limited volume waited 1.6 s while `status` showed a p99 of 0.63 ms, and a full stall showed 0.00 ms. The router
timed only what it held, counted a request only at its end, and had a highest bucket of 16 s. No figure was per volume.
The limit for a fix was 2% of the peak, with no periodic work on a worker that shows in p99.

## When does a request arrive?

| Option | Verdict |
|---|---|
| When the frontend parses its header | Misses the time in the socket: a busy worker, and NBD requests beyond the connection's 32 MiB. Of 96 reads of 1 MiB, 64 wait there. |
| Sample `FIONREAD` on a timer while input is paused | Covers only the second case, with system calls at the worst time. Not built. |
| **`SO_TIMESTAMPNS` with multishot `recvmsg`** | Chosen. A receive reports only its last segment's time, so a paused connection keeps reading up to 32 KiB, in chunks with their own times. |

The timestamps use the wall clock. The offset to the monotonic clock is sampled every 10 ms, so an arrival needs no clock reading.

## Who aggregates?

| Option | Verdict |
|---|---|
| A histogram per volume on each worker | A cache miss per request, and a scan of all open requests for the oldest. Not built. |
| Atomic slots that the control thread scans | Shares cache lines with the worker, and still needs the histograms. Not built. |
| **The worker appends 16 bytes at the start and at the end** | Chosen. The control thread exchanges the two vectors every 200 ms, and derives the open requests. |

The only periodic work left that grows with the volumes is a pass over the token buckets, once a second. The pass over all
attached volumes, 20 times a second, moved to the control thread; its gain was not measured.

## Cost

Microbenchmark on a quiet machine, at commit 5ce7889:

| Part | 400 volumes | 8,192 volumes |
|---|---|---|
| Worker, per request, with one clock reading | 48 ns | 46 ns |
| Worker, per exchange | 0.6 us | 0.5 us |
| Control thread, per request | 26 ns | 82 ns |
| Control thread, per second | 0.8 ms | 12 ms |

A loopback receive of 4,124 bytes took 258, 180, 88, 218 and 233 ns longer with timestamps, in five alternating pairs, of 4.6 to
5.6 us. The send changed by -117 to +145 ns. In all, that is 0.3 us of the 73 us of CPU per write at the peak, or 0.4%, and
0.9% of the network threads' share. The old meter's cost, which is gone, is not subtracted.

On the reference array, a temporary switch in that commit turned all measurement on and off every 4 s. While it was on, a script
made the requests of one dashboard, and one scrape of all volumes' metrics. Seconds that contain a switch are omitted. The kernel
kept stamping packets throughout.

| Phase | On | Off | CPUs stolen |
|---|---|---|---|
| `reference`, 56 s: p99 of a second, median (quartiles; worst) | 831 us (787 to 876; 1,119) | 813 us (756 to 950; 1,079) | 0.01 |
| `peak`, depth 2,048, 40 s: writes/s with standard error | 316,000 ± 12,000 | 342,000 ± 12,000 | 0.06 |
| `peak`, depth 8,192, 40 s | 303,000 ± 16,000 | 305,000 ± 10,000 | 0.04 |

The peak varies by 13% from second to second, so these runs give a cost of 4% ± 4%, and cannot resolve the limit. The CPU
figures are the evidence for it. Both control threads together used 0.06 CPUs. With 400 volumes, the volume list took 17 to 36 ms
on an admin thread, and the metrics 42 to 75 ms and 1 MB. At 250,000 writes/s, `status` mostly showed a p99 of 0.66 to 0.81 ms.

## History

Each controller samples both controllers' last second five times a second, because their periods are not aligned and one sample
could miss the second in which a stall ends. An interval keeps its worst second. Even so, the two writes that waited through a
4 s stall did not raise a p99 among thousands, so the chart also has the age of the oldest waiting request.

The catalog is too small for a day of points (2 MB). The peer alone does not cover the loss of both controllers, and the bucket
alone does not cover a restart during an outage, so a controller merges both.
