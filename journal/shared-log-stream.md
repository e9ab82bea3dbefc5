# One log stream for many workers

## Problem

At 250,000 writes/s the p99 was 19 and 205 ms in two phases. The 4 busy workers were 93% to 99% busy, at about 13 us per write, while
their 8 [network threads](network-threads.md) were about half idle. More workers did not help, because each sent its own 5 messages per batch.

## Design

The same 12 CPUs now run 8 workers, which make their own client system calls, and 4 append threads. A worker opens a batch, posts it once
to each append thread, and extends it as requests arrive. At a send time that all workers share, an append thread seals the batches,
codes the fragments for its drives, and sends one message per drive. `RecordQueue` and the choice of drives stay on the worker.

| Hazard | Rule |
|---|---|
| The append thread's connection reaches another drive process than the worker's | A batch names the member of each slot, and the sender fails the request on a mismatch. |
| An epoch or view check must be sent after the request arrived | A request joins a round only while the round's batch is not sealed. An atomic decides that, not a clock. |
| The fifth member's append must be sent after the record arrived | Batch numbers are still per worker, and a later batch is created after the arrival. |
| One message carries two epochs of a shard that has just moved | A rejection applies only to epochs below the promise. |
| An append thread hangs, or lacks a connection | After 3 heartbeat intervals without its report, the worker resends on its own connection. So the meaning of reaching a drive is unchanged. |

| Option | Verdict |
|---|---|
| Workers send to the append threads on aligned timers | Not built. A worker's timer is late by one iteration, so the merge waits for the latest or splits the batch. |
| One post per record | Not built. We estimated 1 us per write more on each side. |
| `RecordQueue` on the append thread | Not built. Membership and the window would cross threads. |
| One view check per controller, published through atomics | Not needed. The workers' checks share messages, and each keeps its own quorum. |
| Coding on the worker | Not built. 10 KiB would cross CPUs in place of twice 4, on the stage with the least slack. |

## Measurements

All are single runs of 2 to 6 s under a profiler, on a VM whose host withheld CPUs. **No old and new runs alternated, and no run with
divided logs was quiet,** so only the busy shares compare. Busy shares are the mean and the highest, in percent.

| At 250,000 writes/s | Workers | Append threads | p99, ms | Stolen CPUs | Peak over 2 s, thousands |
|---|---|---|---|---|---|
| 4 workers, 8 network threads | 93, 99 | | 19; 205 | 0.01; 0.09 | |
| Shared stream, logs on both drive groups | 66, 76 | 83, 84 | 2.3; by second 1.1 to 2.7, and once 17 | 0.4 | 501 at depth 2,048; 456 at 8,192 |
| Each controller's logs on one drive group | 70, 76 | 70, 77 | 96 | 4.3 | 329 and 387, with 2 to 3 stolen |
| Exchanges of shards | 66, 75; then 65, 70 | 65, 73; 66, 72 | 9.7; 926 | 2.6; 5.5 | |
| The same, on one controller | 66, 71 | 66, 73 | 1,114 | 7.3 | |

The second row also has the [fix of vector state transitions](vector-state-transitions.md). Unflushed bytes grew during its peak, so that is no
sustained rate. An append thread spends about 4.8 us per write on sends, 3.5 on coding and checksums, and 0.7 on replies.

Through the other controller, both sides of a request share a CPU in the local profile, and those CPUs were saturated: 237,000 writes/s with
5.7 CPUs stolen. Requests also crossed threads twice, because only the owner had balanced its workers. A controller now gives its peer's shards
the same homes, after their open pieces are answered. That change was not timed.

## Variants

One array switched between these every 2 s, with 2.5 to 8 CPUs stolen and another array running on 4 of its CPUs. It achieved 214,000 to 248,000
writes/s, and its latencies say nothing. The build is not in the history.

| Variant | Append threads, two phases | Verdict |
|---|---|---|
| **Each thread has 3 or 4 of the drives (chosen)** | 66, 74; 64, 70 | |
| The threads alternate, and each sends a whole batch | 55, 61; 53, 57 | A payload crosses CPUs once. We computed about 35 us more latency, which needs a quiet run. The most promising. |
| They alternate for the seventh drive only | 59, 61; 65, 66 | Evens the threads out. Like the previous one, it needs a report time per thread to detect a hung one. |
| Batch interval 160 us | 58, 65; 58, 65 | Adds 20 us on average. |
| `cldemote` of each payload by the worker | 66, 72; 64, 72 | No gain. |
| No prefetch of the next payload | 61, 69; 64, 73 | At the lowest rates of the run, so inconclusive. |

## Log placement

With one drive group per controller, a failed drive group stalls all shards of one controller in place of half of each: the same number.
An existing array keeps its placement, because [log moves at an upgrade](log-moves-after-upgrade.md) hold writes and report an expansion. It
has the second row's figures.

## Failures

- **View checks sustained the append schedule.** A batch of view checks joined that schedule if it had been used within one interval, which
  counted as a use. The checks then took as many packets as the appends: 9,250 where the simulation test allows 2,857. They now join only a
  pending entry. The first table predates this fix.
- Single moves with a gain of a tenth are too coarse for 4 shards per worker. The planner now also exchanges shards, down to a gain of 4%.
- Strip reads no longer share a packet with a batch, because they use the worker's own connections. That cost was not measured.
