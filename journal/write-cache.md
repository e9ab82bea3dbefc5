# The write buffer as a cache of the log

## Problem

At `a5c42ec`, a bucket pause of 2 s delayed writes by 1.2 s with the logs a quarter full, and one of 5 s gave a p99 of 4.9 s. A takeover
of 8 GB needed 24 GiB write buffers. It replayed on the workers in 7.9, 8.5 and 10.6 s, served 125,000 to 151,000 of 250,000 writes/s over
20 s, and the median write waited 6 to 7.5 s. Log reads were free in those runs, and all the load went to the inherited shards. They were
not repeated in alternation with the runs below.

## Roofline for 8 GB

| Resource | Work | Time |
|---|---|---|
| 14 log devices, each with 0.8 GB/s beside appends | Reading every ring whole: 1.8 GB each | 2.3 s |
| The same | 2 of 5 fragments, shard by shard: 280,000 reads of about 6 KiB each | 5.4 s with 12 in flight |
| The same | 2 of 5 fragments, whole appends: 0.7 GB each | 0.9 s |
| 8 background CPUs | Receiving and decoding: about 4 us per record | 1 s |
| The same | Also flushing the 6.5 GB that do not fit in memory, and the survivor's own 125,000 writes/s, at 17 us | 5.9 s |

With the reference write buffer, "neither in memory nor flushed" therefore reaches 0 at the speed of flush, not of the log. With the
bucket paused it cannot reach 0 at all. We kept that meaning, and made service independent of it.

## Design

[The manual](../docs/outages.md) has the rules. The choices:

| Question | Chosen | Rejected, by reasoning alone |
|---|---|---|
| Who is throttled | The write buffer still throttles clients that outrun a working flush | Only the log throttles. Every overload would then fill the logs, leave no room for an outage, and add read-back to the bottleneck. |
| Unit of eviction | A memtable, which keeps its hash table | Single records, which needs their headers in memory: 155 bytes per block instead of 28. |
| Compact index | A 4-byte value per block, with a side table for mixed blocks | A sorted copy made at eviction: 16 bytes per block, but a second look-up path. |
| Sharing reads among shards | A worker loads in rounds, and the drive merges requests by position | Streaming whole rings moves 2.5 times the bytes. A read-ahead cache on the drive needs memory. |
| Which two fragments | A function of the holder set, so a whole append comes from the same drives | Rotating per request makes every drive read every append. |
| Thread on the drive | The log thread, in paced steps | The background CPUs are the bottleneck. |

## Runs

One run per cell, at 250,000 writes/s on 400 volumes, with charged log reads, 2 GiB write buffers and 3.25 GiB logs. All data verified. A
script sampled status twice a second. The pause followed the takeover on the same array. In the manual's plot, B's latencies come from the
progress output, and so are by the second of the reply, not of the arrival.

| | A: first version | B: background headers, paced sweep | C: B with the flow scheduler, two drives lost |
|---|---|---|---|
| CPUs stolen | 0.05 | 0.3 | 0.08 |
| Unflushed | 8.5 GB | 8.4 GB | 8.5 GB |
| Failure detected after | 0.10 s | 0.63 s | 0.14 s |
| Headers of a shard indexed in | 287 to 631 ms | 55 to 257 ms | |
| Longest stall | 0.56 s | 0.97 s | 0.59 s |
| Replay | 6.6 s | 7.6 s | 7.4 s |
| Lowest rate from 3 s | 249,300 | 249,200 | 249,900 |
| Worst p99 from 3 s | 7.2 ms | 3.1 ms | 118 ms; 1.8 ms from 6 s |
| Bytes read per byte loaded, on the sampled drives | 2.2 | 1.6 | |
| Pause of 5 s: p99 of its seconds | 0.63 to 0.65 ms | 0.74 to 2.0 ms, after 1.4 to 2.2 before it | |
| Catch-up: duration, and worst second | 7.3 s, 5.8 ms | 16.7 s, 80 ms | |
| Heap growth of all nodes in the catch-up | 1.7 GB | 1.1 GB | |

B changed four things at once, on a busier host, so only the figures that belong to one change say what it gained.

- **Headers on the worker were a wrong guess.** We expected 40 ns per record and measured 600. Reconnecting clients are accepted one per
  iteration, which probably made that the stall. A background thread now builds the memtables.
- **A sweep that never sleeps.** Two drives share a polling CPU and yield only when idle, so we inferred that one's sweep held up the other's
  appends. A pause of 60 us per 32 KiB went with the fall from 7.2 to 3.1 ms.
- **A round's requests arrive over tens of milliseconds,** from busy threads, so the sweep restarted. It now waits until they stop arriving.
- **Per-thread heaps.** Workers freed evicted payloads while background threads allocated loaded ones. The worker now allocates both. Live
  memory is bounded, but the heaps still grow, and the survivor's grew by about 3 GB in A.
- **The throttle returned too early** in B. Collection took the pool to 99% and stopped flush for a second, and backpressure reached 0.65 in
  mid catch-up. It now stays suspended while the pool's backlog shrinks. The pause was not measured again. B also had seconds of 65 to 88 ms
  without any backpressure, which we did not explain.

## Open at that time

[Replay priority](replay-priority.md) and [overload or outage](overload-or-outage.md) continue from here.

- Replay misses 5 s. Flush ran at 1.8 GB/s until collection began, and then at 1.4 GB/s. The worker with the larger backlog finished last,
  while the other flushed newer data. Two ideas are unmeasured: lending the survivor's idle 1.4 GB of write buffer to the replay, worth about
  1 s, and making a worker without recovered records yield.
- In C, the writes that had queued during the takeover drained at only 30,000/s above the offered rate, against 70,000/s in B. We suspect the
  scheduler's window for backlogged flows, but C also had two drives fewer.
- Not run at full size: the takeover with a paused bucket, the pause of 60 s, and the outage that outlasts the logs. Flushing the oldest
  memtables first, with a bounded number of uploads per worker, is meant to shorten the last.
- With every disk capped at 25 MiB/s, a `dev` array at 10,000 writes/s took over in 0.1 s, stalled for 0.25 s and replayed in 0.4 s (one run).
  The 18 s that `a5c42ec` took once were on separate VMs, and were not reproduced first.
- In the simulator, write buffers of 16 KiB, far below the configurable minimum, drained a backlog one record per bucket request and failed
  the progress check. The seeds with bucket outages use 128 KiB.
