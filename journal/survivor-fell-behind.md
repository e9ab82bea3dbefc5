# Safety fixes overloaded the workers

**Found by** the `controller-killed` and `reference` benchmarks. Writes waited for up to 12 s after a takeover, against 3.7 s in release 0.2.0,
and some undisturbed runs had a p99 of seconds.

| Cause | Evidence | Fix | Result |
|---|---|---|---|
| Every batch had a [view check](deposed-controller-acknowledged-writes.md). A worker whose logs are on another drive group sent those in packets of their own. | In the simulator, 8,661 packets beside about 8,630 for appends | Such checks are as far apart as the fastest recent request took, up to 1 ms. | 2,249 packets |
| [`WriteSequencer`](write-order-during-proof.md) searched its list of overlapping writes for each finished write. Only multipath clients use it, and a takeover leaves them a backlog, whose cost kept it from shrinking. | 16% of a worker's profile at a queue depth of 24,000; 68 us per write in a unit test at 16,384 | A hash table finds the write. The list is searched only if a write waits to be submitted. | 0.7 us per write; 3.6 us with some large writes |

**Failed attempts.** Reverting the [overload throttle](overload-or-outage.md) did not help. A profile of plain NBD writes showed no new cost outside the kernel.
With the first fix alone, `reference` had a p99 of 2.5 to 6.5 ms, but writes still waited for 9 s in two of three takeovers.

**After those fixes.** With both fixes, on another VM, the survivor stayed behind in three of three takeovers, with writes of 5 to 10 s. One of three
undisturbed runs fell to 204,000 writes/s, with 0.6 CPUs stolen, and stayed there.

**Each fix by itself.** A temporary build switched the suspects off at run time, in random order, on three reference arrays. Each variant had
1 s at 250,000 writes/s, and two bursts of 1.5 s at 400,000/s offered. Up to 1.9 CPUs were stolen. No shard had backpressure after a burst.

| Variant | Thousand writes/s in a burst: median, range | p50 at 250,000/s, us |
|---|---|---|
| Release 0.2.0, 9 bursts | 335, 306 to 371 | 707, 743, 635 |
| This version | 276, 248 to 309 | 987, 967, 911 |
| a. No view checks | 282, 254 to 330 | 955, 911, 867 |
| b. Commit on 4 drives | 262, 249 to 313 | 719, 827, 683 |
| c. No resends for silent drives | 283, 248 to 311 | 835, 919, 915 |
| d. No sampling of socket waits | 283, 255 to 327 | 783, 895, 759 |
| e. The old threshold for a slow drive | 268, 215 to 296 | 1,047, 1,111, 819 |
| a to e together | 296, 269 to 327 | 775, 919, 651 |
| No second view check after 10 ms | 274, 241 to 319 | 1,735, 943, 1,011 |
| No resends within the budget | 266, 253 to 308 | 943, 859, 831 |
| Three times the scheduler's overload window | 248, 228 to 262 | 1,247, 875, 879 |

The fifth drive accounts for most of the median latency, and the socket sampling possibly for some. No single switch restores the rate, and a
larger window lowers it. The gap to 0.2.0 can be overstated: its arrays had only 3 bursts each, against 20, and so less garbage collection.
The check of the route to the bucket and the frontends' other bookkeeping were not switched off, and no takeover was measured.

**Cost.** A reply can wait for the next view check. [Performance](measurements-0.5.md) has the figures.

**Tests.** `WriteLatencyTest.ViewChecksAddFewPacketsToWritesOnAnotherDriveGroup` and `WriteSequencerCostTest`.

## A backlog made its worker slower

Counters in a temporary build showed a worker that was 98% busy in nearly every takeover that fell behind. In three takeovers of version 0.3,
no shard had backpressure. The worker's rate fell as its pieces stayed open for longer:

| Mean time for which a piece was open, ms | 4 | 9 | 14 | 57 | 93 |
|---|---|---|---|---|---|
| Thousand writes/s of a worker that was 93% to 99% busy, one second each | 91 | 63 | 55 | 43 | 34 |

**Cause.** The scheduler could start more backlogged writes per iteration than the batcher sends. A piece that waits there for 4 to 8 ms stops
counting in the congestion window, so up to 3,000 were open. A profile of a smaller array was flat, which suggests cache misses in every stage.
Flows that waited for an overlapping write were also examined again after each result, about 100,000 times per second on that array.
Release 0.2.0 has both defects. The safety fixes added CPU time per write, which brought the busiest worker into this state more often.

**Fix.** Backlogged flows start at most 16 mutations per iteration. A flow that overlaps an earlier mutation waits until that one has started.
In three alternated runs, the longest write took 1.4, 6.3 and 3.1 s, against 9.7, 9.5 and 5.8 s. More CPUs were stolen in two of the latter.

**Cost.** None was measured. `peak` was not alternated with the previous build.

**Tests.** `BusyWorkerStartsAtMostHalfABatchOfBackloggedWritesPerStep` and `FlowsThatWaitForAnOverlappingMutationAddNoCpuTimePerResult`.

| Other attempt | Result |
|---|---|
| Before the fix, takeovers in phases of 8 s: no change | Longest write 7.5, 3.2 and 7.5 s |
| Likewise, an overload window of 4 MiB | 4.7 and 5.2 s |
| Likewise, commit on 4 drives; no `WriteSequencer` | 4.5 and 4.2 s; 6.0 and 4.0 s |
| Likewise, no view checks; no resends. Neither can be removed. | 1.8 and 1.8 s; 1.8 s |
| Also a bound of 16 or 32 on sparse flows, on one worker at 80,000 writes/s after a pause of 0.4 s | 1.2 to 2.0 s, against 1.0 to 2.0 s |
| `WriteSequencer` skips the writes that it knows to be blocked | Halves its own CPU time, but only until a volume's first backlog is served. Not kept. |

**Still open.** The survivor had not caught up in 5 of 7 takeovers with the fix, and `reference` and `pause-200ms` still reach a p99 of seconds
on a busy host, as does 0.2.0 ([figures](measurements-0.5.md)). The busiest worker gets 73,000 writes/s. With a backlog, a worker of the smaller array served 70,000 to
100,000 in most seconds. The cost of the view checks is the best lead. Only the benchmarks (`make benchmark-test`) show this: on shared CPUs, a smaller array could not tell the versions apart.
