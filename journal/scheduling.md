# Scheduling on one VM

The reference array has 24 polling CPUs, and about 30 threads that sleep on the other 8. How they are scheduled affects
both latency and the peak. Latencies are in us, at 250,000 writes/s, by [rapid alternation](read-path.md#method) unless stated.

## Sessions are scheduling groups

The launcher started each node with `setsid`. With `kernel.sched_autogroup_enabled`, that gives each node its own group, and
`sched_yield`, `nice` and `SCHED_IDLE` act only within a group. Two log threads share each drive CPU, and we infer that the idle one
kept it until it had used its share. Nodes now get a process group, and ignore SIGHUP.

| Two starts of one binary, a minute apart | p50 | p90 | p99 |
|---|---|---|---|
| A session per node | 585 | 745 | 1,055 |
| **One session** | 535 | 665 | 875 |

This could not be alternated within a run. Three earlier phases with sessions and little steal had a p50 of 555 to 585. The finding also voids
our [earlier tests](overload.md#what-limits-the-peak) of priorities, which were not repeated.

## Background threads lose their cache when they move

The VM's CPUs lie on about ten cache domains, which the host changes within seconds, and a line from another domain takes 230 ns.
Peak rates are in thousands of writes/s, in alternating phases of 2.5 or 3 s.

| Affinity | Peak | Free, in the same run |
|---|---|---|
| Each drive and each thread of the stand-in on one CPU; a drive uploads to the thread on its CPU | 433, 433, 408 | 400, 369, 368 |
| The same, but to a thread on another CPU | 430, 413, 412 | The same |
| The controllers' threads pinned too | 391, 389, 375 | The same |
| **Each drive on its own CPU and one shared CPU, the stand-in pinned (chosen)**, with 2 to 3 CPUs stolen | 366, 309, 345 | 331, 294, 320 |

We had expected the gain from copying a strip that is still in the cache. There is none, as the cold destination sets the cost. The
shared CPU is for refill.

## Halting CPUs

Most stolen time is on the 8 background CPUs, when they wake from a halt. With a `SCHED_IDLE` thread spinning on each, the time
stolen from the polling CPUs fell too. Log threads also fell asleep whenever a thread before them stalled for 1 ms.

| With about 0.5 CPUs stolen before the change; three phases | p99 |
|---|---|
| Neither | 1,375, 1,325, 1,365 |
| **Polling continues for 50 ms under sustained load (chosen)** | 1,285, 1,345, 1,255 |
| Spinning threads | 1,305, 1,045, 1,005 |
| Both | 935, 925, 945 |

In their own session the spinning threads cost 23% of the peak, which is how we found the groups. In the nodes' session they cost nothing.

Commit 6e2ef44 built them in, and the p99.9 rose to between 6 and 12 ms. With no idle CPU, Linux leaves other threads wherever they
are, and a kernel thread that runs for 8 ms twice a second stayed on a polling CPU. The alternation had hidden that, because it
left CPUs idle half of the time. With one CPU spared, phases of 10 s gave a p99 of 1,015, 1,119 and 1,103 against 1,215, 1,071 and 1,167.
With 1.3 CPUs stolen they gave 2.1, 3.6 and 2.2 ms against 3.9, 3.6 and 4.5. We removed them.

## Attempts on the polling threads

| Attempt | Result | Kept |
|---|---|---|
| A send goes to the network thread with at least 4 fewer pending sends | p99 1,065 in both. Beside large requests, p97 1,225 instead of 1,355. | Yes |
| The same with 1 fewer | 5% more busy time, and no gain | No |
| At most 2 or 5 submissions per system call | p50 705 and 695 against 695 | No |
| Replies are submitted before the batch timer runs | The same p50 | No |
| `pause` in place of `sched_yield` in controllers | The same p50 | No |
| Batch interval 150, 170 or 220 us | Network and log threads 5% to 22% less busy; p50 up to 10, 20 to 40 and 60 higher; no clear change in the tail | No |
| `prefetchw` of submission entries, send state or fragment buffers; prefetch of received bytes; returning receive buffers in batches | Workers' busy time within 2% | No |
| Fragments written with non-temporal stores | Workers 10% less busy, network threads 1% more, p50 10 lower | No |
| Resizing a reused strip file with one system call; padding strips to one size | No change in the peak | No |

Not timed by themselves: receive buffers of 52 KiB instead of 20, which spare most appends a copy that took 3% of the log threads'
work; looking up a memtable's blocks before packing, which took that function from 0.12 to 0.08 CPUs at the peak; and placing consecutive volumes in
different drive groups, which gives the busier group 52% of the reference load instead of 55% (computed).
