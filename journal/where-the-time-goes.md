# Where the time goes

Commit 49ecbd60, on one 32-core AMD EPYC VM with no CPU stolen, at the benchmark's full size and with the default of 8 workers. Each column is one run, which
held its rate and verified its data. Separate machines were not measured, and neither was a pool of 120 TB.

    benchmarks/run.py reference:40 database:15 controller-killed:12 --threads --warm-up 0 --set controller.worker_count=8

| | `reference` | `database` | `controller-killed` |
|---|---|---|---|
| Load | 250,000 writes/s | 125,000 requests/s, and 408 MB/s of bulk transfers | 250,000 writes/s, 8.3 GB unflushed |
| Typical write; slowest 1% | 0.62; 2.46 ms | 0.98; 25.3 ms | 0.80; 7.2 ms, and 4.8 ms from 3 s on |
| The limit | 0.84 ms at p99 | The same | A replay of 1.2 s |
| Times the limit | 2.9 | 30 | 5.3 |
| Phases | | | Writes resume at 0.17 s, all records are indexed at 0.53 s, replayed at 6.4 s and flushed at 8.7 s |
| **Stages of all writes; of the slowest 1%, in us** | | | Not reported in a fault |
| Waiting in the worker's socket | 81; **3,202** | 1,093; 7,362 | |
| Waiting in the scheduler | 5; 11 | 1,733; **47,764** | |
| Waiting for the batch | 12; 66 | 32; 48 | |
| Sending to the drives and back | 216; 555 | 305; 392 | |
| On the log device | 264; 269 | 319; 329 | |
| Waiting for earlier writes | 35; 116 | 93; 88 | |
| Waiting for the view's confirmation | 7; 36 | 80; 2,964 | |
| Replying | 56; 222 | 109; 186 | |
| **Busy share: mean; busiest thread, in %** | | | |
| Workers | 72; 79 | 84; 91 | 71; 85 |
| Append threads, which only send and receive | 70; 80 | 65; 74 | 68; 79 |
| The drives' log threads, two to a CPU | 27; 34 | 41; 46 | 38; 50 |
| Background threads | 10; 12 | 12; 13 | 50; 55 |
| Load generator | 73; 76 | 54; 86 | 74; 82 |
| Time in stalls of over 200 us: worst worker; append thread; log thread, in % | 6.1; 0.6; 0.3 | 19.9; 0.3; 4.9 | 9.8; 1.6; 10.7 |

The stages of `database` cover bulk writes too, which the scheduler delays on purpose, so they do not describe the slowest commits.
The rest of each thread's time is idle polling. In `reference`, 59% of the workers' CPU time, 67% of the append threads' and 72% of the log threads' is in the kernel.
The times at which half and 90% of the shards had replayed were not recorded.

## The limits

- **Latency.** A prototype of the acknowledgment path alone, with the same device model and rate on the same VM, had a p99 of 753, 849 and 838 us. It has no flush, encryption or fencing.
- **Replay.** The failed controller's 7 log devices give 1 GB/s each, so 8.3 GB take 1.2 s if they do nothing else.

## Why the slowest are slowest, and what stands in the way

- **`reference`: more work on one thread.** The devices and the drives are no slower for the slowest 1%. Those writes wait 3.2 ms until a worker that is 72% to 79% busy reads
  its socket, and the worst worker spends 6% of its time in iterations of over 200 us. With 10 workers, four runs had 0.92 to 1.49 ms. What fills those iterations was not profiled.
- **`database`: the same, worse.** Workers are 84% to 91% busy, and a worker serves both the commits and the bulk transfers of its shards. Bulk traffic
  reaches half of its target. [Hedged rebuilds](rebuilds-overloaded-busy-workers.md) added to that load, and are now limited. With 10 workers the p99 is 3 to 11 ms.
- **`controller-killed`: bytes read.** In the whole phase, the survivor loaded 15.2 GB from the logs, for which the devices read 28.4 GB beside their appends. That would take
  7 devices 4.1 s. The flush goes into a pool that is 91% full. No thread is saturated.

The workers are busy, so the next step is to give them less to do: move the copies and encryption of bulk writes to other threads. That was not tried. Neither
were hedging past a stalled append thread, and priority for appends on a saturated link.
