# Background work on the polling CPUs

## Problem

At the peak the 8 background CPUs are 90% busy, while the 19 polling CPUs seemed half idle. Kernel priorities had
[failed](overload.md#what-limits-the-peak) to use that time.

## Design

Running the background's event loops inside the polling threads was rejected: a hung local disk would stop the log, and a ring has one
issuer. Instead, background threads remain threads, may run on polling CPUs, and there call `sched_yield` after 25 us of work. Pollers
yield only when idle. On such a CPU a bulk receive is at most 128 KiB and a send 192 KiB, and checksums, packing and map merges check
the time in their loops. The kernel moves a thread there only when the background CPUs are busy, so the share follows the backlog.

In a test program on Linux 7.3 this works: beside steps of 30 us, a poller's yield took 35 us at p90. Older schedulers treat a yield
differently, and were not tried. The commit "Run background threads in cooperative steps on polling CPUs" has the prototype with its
run-time switches. It is merged without its changes.

## Results

One array alternated between affinities, in phases of 2 to 5 s. Each row is one phase and its neighbors. Host A is the faster one.

| Load | Background threads also run on | With | Without |
|---|---|---|---|
| Peak, host A | All polling CPUs | 471,000/s | 443,000 to 474,000 |
| Peak, host B | All polling CPUs | 331,000 | 338,000 |
| Peak, host B | Their own node's polling CPUs | 348,000 | 338,000 |
| Peak, host B | Strip threads only on their log thread's CPU | 261,000 | 338,000 |
| Peak, host B | Controllers' threads only on the controllers' CPUs, one each | 336,000 | 340,000, 356,000 |
| 250,000/s, host B | The same | p50 851 us, p99 4,415 | 671, 1,439 |
| 250,000/s, host B | Controllers' threads only on the workers' CPUs | 867, 2,175 | The same |
| 250,000/s, host B | Only polling CPUs, so 24 CPUs in all | 1,327, 2,959 | 759, 1,991 |
| 250,000/s offered at 75% fill, host B | All polling CPUs | 205,000 and 221,000/s; p50 1,055 | 215,000/s; p50 747 |

## Why it lost

- **The premise was wrong.** Measured inside their loops at 250,000 writes/s on host B, network threads are 70% to 77% busy, the log
  CPUs 85% and the workers 60%. On host A they reach 75%, 70% and 60% at 400,000. The idle time is what keeps their queues short.
- Given 19 more CPUs, the background used only 0.2 to 0.5 more. Work also costs about 10% more on a thread that moves.
- Steps cannot all be bounded. File operations and receives that were sized on another CPU took 250 to 570 us, a page send of 192 KiB
  100 to 200 us, and such steps were 0.3 to 0.7 CPUs in all. Workers spent 6% to 15% of their time in yields of over 150 us.
- A switch to another process and back costs 4.5 us.
