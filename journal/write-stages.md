# Where the slowest writes spend their time

**Problem.** The reference benchmark had a p99 of 20 to 200 ms, and nothing showed what those writes waited for. Polling threads always
use a whole CPU, so CPU time did not show the bottleneck either. Times are in us unless stated.

## Busy time

| Option | Decision |
|---|---|
| CPU time | Chosen while a thread sleeps between events. It is 100% for a thread that polls. |
| The CPU clock around each iteration | No: a system call per iteration. |
| Elapsed time outside idle polls | Chosen while it polls. One more clock read per idle poll, and none per busy iteration. |

The receive system call precedes the iteration that handles its bytes, so work counts from the end of the last idle poll. A thread that is
preempted while it works counts as busy. The share is not proportional to the rate, because batches grow: workers that were 66% busy at
250,000 writes/s were 85% busy at 501,000.

## Stages

Timestamps in every request would have changed five structures that each write copies. Each worker instead traces 1 write in 17 in a
thread-local table, which later stages search by offset. A sample is weighted by the writes since the previous one, so a full table does
not hide an overload. Sums are kept per latency class, because stage histograms cannot say which stages the *same* slow writes passed.
The functions took about 0.6% of a worker's samples, including the call in each idle poll.

Limits: a concurrent write to the same offset can supply the log stages. The kernel keeps one timestamp for merged segments, and data
that a full socket leaves at the client has none. In one overload the slowest 1% therefore showed 198 ms, where clients had a p99 of 860 ms.

## What they showed

| Design, rate and host | Workers' mean and highest busy share | Slowest 1%: socket, log, reply |
|---|---|---|
| 4 workers with network threads, 180,000/s, Xeon, 0.5 CPUs stolen | 82%, 87% | 3,126, 878, 157 |
| 8 workers and a shared log stream, 250,000/s, EPYC, 3 runs | Mean 78% to 83% | 702 to 1,710, 736 to 1,005, 199 to 241 |

In both, the largest excess over the mean write is the wait for a worker to read the socket. In a profile of the second design, each busy
worker's CPU spent 0.4% to 0.8% on the other controller's reserved worker, which the local array places there. Status reports, heartbeats
and root updates took a similar share. Such bursts can delay 1% of the writes of a thread that is this busy, but that is not proven.

## Attempts to make the I/O layer cheaper

32-core EPYC VM, shared log stream, 250,000 writes/s for 4 s on a 1 GiB working set. Three alternating rounds, each variant by itself.
Busy time per write:

| Variant | Workers | Load generator | Log threads | p99, ms | CPUs stolen |
|---|---|---|---|---|---|
| None | 25.2, 26.5, 24.8 | 16.9, 17.1, 15.5 | 19.6, 20.0, 19.4 | 1.8, 2.1, 2.3 | 0.19, 0.29, 0.02 |
| ThinLTO | 23.6, 24.9, 26.3 | 11.4, 15.8, 17.3 | 17.8, 18.0, 20.2 | 3,031, 1.8, 2.4 | 8.58, 0.02, 0.33 |
| `sched_yield` only every 20 us while it returns at once | 26.6, 25.5, 25.1 | 17.7, 16.4, 15.9 | 20.5, 19.9, 19.9 | 116, 1.7, 2.4 | 1.78, 0.04, 0.05 |
| Program text copied to memory with `MADV_HUGEPAGE` | 27.3, 24.9, 26.7 | 17.1, 17.0, 16.2 | 21.2, 19.2, 18.6 | 5.8, 2.1, 1.8 | 1.25, 0.02, 0.05 |
| A registered ring descriptor, and header and 4 KiB payload in one buffer | 25.8, 25.3, 25.1 | 17.7, 17.5, 17.1 | 19.1, 19.2, 18.8 | 2.9, 1.9, 1.6 | 0.08, 0.10, 0.03 |
| No receive timestamps and no reset poll, as an upper bound | 26.6, 25.5, 27.2 | 17.4, 15.6, 17.8 | 19.6, 19.1, 20.6 | 2.0, 2.5, 3.1 | 0.40, 0.02, 0.90 |

No gain exceeds the variation between runs, so none was kept. ThinLTO also made the last build step of one program take 24 s instead of
10 s on 32 cores. `-march=x86-64-v3` was not measured: checksums, parity, AES and copies already choose their instructions at run time.

Three quarters of the load generator's busy time are in the kernel, mostly in TCP, and its busiest thread is within 3 points of the mean.
Pure ACKs are about 5% of its busy time and of a worker's. 46% of the stand-in's time is the one copy from its sockets. Both are unchanged.
