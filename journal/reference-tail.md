# The tail of the reference benchmark, on two kinds of host

## Problem

With the [shared log stream](shared-log-stream.md), short runs had a p99 of 1.8 to 2.3 ms at 250,000 writes/s. Times are in us, and busy shares
are the mean and the highest, in percent. All runs have segments of width 14.

| Host, before the changes | Bare path's p99 | p50, p99 | Workers | Append threads | Load generator |
|---|---|---|---|---|---|
| Emerald Rapids, 0.01 CPUs stolen, 3 s (with the turns at the seventh drive) | Not measured | 483, 811 | 54, 58 | 50, 56 | 49, 50 |
| The same, 0.8 CPUs stolen, at 200,000/s | | 511, 2,015 | 55, 61 | 55, 61 | 51, 52 |
| EPYC Milan, 0.03 CPUs stolen, median of 14 phases | 946 | 729, 1,847 | 82, 93 | 77, 88 | 84, 90 |

So the host decides more than any change below. Each write needs four CPUs in turn: the load generator's, a worker's and both append threads'.
A stolen 1% of each is already more than p99 allows.

## Method

A temporary build read its switches from shared memory. A driver drew them at random for each phase of 0.5 s on one array, and regressed the
phases' figures on them, with the highest 30% of the p99s clipped. The pauses between phases let the background catch up, so the absolute values flatter.
The builds are not in the history.

A trace of context switches showed that the other controller's reserved worker preempted each busy worker 170 times per second, for 0.5% of
the time: 21 us at the median, and 190 to 400 us for the longest. The workers' other iterations of over 150 us were ordinary writes. There were no TLB
shootdowns on polling CPUs, and no kernel thread ran for more than 60 us.

## Results

Each effect is that of one switch. Standard errors of p99 are 23 on the Xeon (36 phases), and 46 to 50 on the EPYC (45 and 47 phases).
An earlier EPYC run of 142 phases has 200, and its figures are in parentheses.

| Change | p99, Xeon | p99, EPYC | Other effects | Kept |
|---|---|---|---|---|
| Reserved threads wait on the background CPUs | -56 | -176; -67 with 10 workers (-272) | p50 -25 | Yes |
| They have `SCHED_BATCH` instead | -17 | -128; -30 (-333) | They still take the CPU | No |
| Heartbeats to the drives 0.75 ms apart | -5 | -60 (+214) | More wake-ups of an idle array | No |
| The append threads take turns at the seventh drive | -38 | +35; +57 (-47) | They get 17 and 18 of 35 sends, not 20 and 15 | Yes, for the busier thread's slack |
| They take turns at whole batches | +44 | (+2,508) | Append threads -3.5 and -6.7 points | No |
| Batch interval 160 or 170 | +42 | +107 (+28) | p50 +32 to +49; append threads -5 to -7 points | No |
| 8 or 40 `pause` in place of `sched_yield` | -4, +12 | (+50, -36) | | No |
| A worker polls its sockets at most every 30 us | -44 | (+116) | Workers -1.4 and -2.0 points | No |
| The load generator does so every 20 us | +38 | (-50) | | No |
| 14 workers without append threads, interval 150 to 220 | | 1,900 to 3,600 in total | Two log threads saturate their CPU | No |

A later EPYC run of 55 phases has standard errors of 7 for p50 and 40 for p99:

| Change | p50 | p99 | Other effects | Kept |
|---|---|---|---|---|
| Copies in chunks of 2 KiB, which avoids glibc's `rep movsb`: request payloads, data fragments and the drive's log write | -29 | -97 | Log threads -2.5 points; no change for workers and append threads | Only the drive's, which was not timed alone, or on the Xeon |
| Appends through `vmsplice` and `splice` | +38 | +52 | Append threads +2.9 points | No |
| Batch interval 95 | +8 | +58 | Append threads +9.3 points | No |
| Heartbeats 0.75 ms apart, again | +11 | +75 | | No |
| A cheaper data pattern in the load generator | -11 | +21 | Load generator -0.9 points | No |

**Whole batches were the most promising idea, and are unstable.** At 330,000 to 350,000 writes/s they raised the p99 by 16 ms on the Xeon and 230 ms on the EPYC,
with one append thread 96% busy and a mean of 58%. We infer that the slower thread's replies open the window, so the next burst is its turn again.

**A wrong step.** The waiting reserved threads first also had a time slice of 200 us. Forwarded writes then achieved 53,000 of 250,000/s, in one run with 8 CPUs
stolen. A yield forfeits the rest of a slice, so threads that share a CPU need equal ones. It was removed on that reasoning, without a comparison.
Another run without it had worker stalls of up to 2.7 s, while an unrelated test may have used the same CPUs. They did not recur on a machine that ran nothing else.

## The division of the CPUs

`fill-53:8 fill-53:3@300000` after a warm-up of 6 s, on the EPYC, with at most 0.22 CPUs stolen. The runs are in the order of execution, and lack the chunked copy.

| Workers, append threads, background CPUs | p50, p99 at 250,000/s | Workers | Append threads | p99 at 300,000/s | p99 over NVMe/TCP, 4 s |
|---|---|---|---|---|---|
| 8, 4, 8 | 703, 2,735 | 79, 92 | 74, 81 | 5,663 | 1,495 |
| The same, reserved threads always pinned | 727, 2,527 | 81, 87 | 74, 79 | 11,455 | 1,631 |
| **10, 4, 6** | 659, **1,191** | 68, 74 | 75, 81 | 2,399 | 1,599 |
| 8, 6, 6 | 655, 1,287 | 78, 90 | 55, 60 | 3,119 | 1,511 |
| 8, 4, 8 | 703, 1,599 | 77, 84 | 74, 82 | 3,807 | |
| **10, 4, 6** | 655, **1,119** | 65, 71 | 74, 81 | 1,615 | |

The `saltmarsh` profile now has 10 workers on 32 CPUs. This is a gain of the benchmark's layout: a user gets it only with `controller.worker_count=10`. The default stays 8, because
both controllers must have the same value, so a new default would break rolling upgrades. **The cost of 6 background CPUs in place of 8 was not measured** for full arrays, HTTPS, replay, refill or the peak.

The next limits on the EPYC are the append threads and the load generator, which is 85% to 91% busy at 300,000/s. On the quiet Xeon, 8 workers had a p99 of 1.1 to 1.4 ms at 330,000/s, in phases of 2 s.

With 8 workers on the EPYC, forwarded writes had a p99 of 13 and 21 ms, because both controllers' workers then share each CPU. One volume had 0.74 to 0.76 ms at 60,000/s, and saturated its worker at 100,000/s.

## Where a write's CPU time goes

Timers around sections, in us per write on the quiet Xeon. They add about 0.03 each.

| Thread | Kernel: sends, receives | The rest |
|---|---|---|
| Worker | 4.4, 3.3 | Protocol, routing and commit 4.6; planning batches and their results 3.8; copy, encryption and checksum 2.0 |
| Append | 3.4, 0.9 | Coding 2.6; passing results back 1.2 |
| Log | 2.3, 2.3 | The file 1.8; checksums, copy and index 2.6; the rest 1.6 |
| Load generator | 5.3, 2.3 | 2.0 |

No section of ours exceeds 1.1 on a worker. A third of an append thread's sends is the kernel's zeroing of socket pages (`init_on_alloc`).
