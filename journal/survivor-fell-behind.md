# Safety fixes overloaded the workers

**Found by** the `controller-killed` and `reference` benchmarks. Writes waited for up to 12 s after a takeover, against 3.7 s in release 0.2.0,
and some undisturbed runs had a p99 of seconds.

| Cause | Evidence | Fix | Result |
|---|---|---|---|
| Every batch had a [view check](deposed-controller-acknowledged-writes.md). A worker whose logs are on another drive group sent those in packets of their own. | In the simulator, 8,661 packets beside about 8,630 for appends | Such checks are as far apart as the fastest recent request took, up to 1 ms. | 2,249 packets |
| [`WriteSequencer`](write-order-during-proof.md) searched its list of overlapping writes for each finished write. Only multipath clients use it, and a takeover leaves them a backlog, whose cost kept it from shrinking. | 16% of a worker's profile at a queue depth of 24,000; 68 us per write in a unit test at 16,384 | A hash table finds the write. The list is searched only if a write waits to be submitted. | 0.7 us per write; 3.6 us with some large writes |

**Failed attempts.** Reverting the [overload throttle](overload-or-outage.md) did not help. A profile of plain NBD writes showed no new cost outside the kernel.
With the first fix alone, `reference` had a p99 of 2.5 to 6.5 ms, but writes still waited for 9 s in two of three takeovers.

**Still open.** With both fixes, on another VM, the survivor stayed behind in three of three takeovers, with writes of 5 to 10 s. One of three
undisturbed runs fell to 204,000 writes/s, with 0.6 CPUs stolen, and stayed there. The cause is unknown. Not yet measured by themselves: the
median's rise from 0.7 to 0.95 ms, which lowers what the scheduler's windows carry; the resends for a fifth holder; the second view check of each
request that took over 10 ms; and the frontends' sampling of socket waits.

**Cost.** A reply can wait for the next view check. [Performance](../docs/performance.md) has the figures.

**Tests.** `WriteLatencyTest.ViewChecksAddFewPacketsToWritesOnAnotherDriveGroup` and `WriteSequencerCostTest`.
