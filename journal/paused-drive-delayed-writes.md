# One paused drive or hung log device delayed writes

**Found by** the `pause-200ms` benchmark, after [the commit on 5 drives](writes-acknowledged-beyond-the-budget.md). Its p99 was 205, 1,843
and 958 ms. In the simulator, one log device that hung for 200 ms gave a p99 of 186 ms.

**Causes.**

- A record on a paused drive now needs a resend. Resends shared a budget of 33 MB/s, which ordinary jitter used up.
- A drive answers epoch checks from memory. Each answer counted as progress, so with [view checks](deposed-controller-acknowledged-writes.md)
  a drive with a hung log device kept getting records.

**Fix.** Appends have their own progress time. A drive that has been silent for twice the quorum's latency comes last, and each of its records
goes to one other drive at once, outside the budget. The simulator's longest writes fell from 7.0 and 190 ms to 1.8 and 2.1 ms.

The benchmark's p99 was then 2.5 to 5.3 ms on one VM. A later commit on another VM had 202, 4.0 and 4,588 ms. The first came from one of five
pauses, and is unexplained. In the last, the array [had fallen behind](survivor-fell-behind.md) before any pause.

**Rejected, by reasoning.** Sending 6 fragments hides one drive without a resend, but costs a fifth more log space and traffic.

**Cost.** The writes that are in flight when a drive stops take about three times the usual latency.

**Tests.** The first two of `WriteLatencyTest`.
