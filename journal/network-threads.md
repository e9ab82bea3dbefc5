# Network threads

## Problem

At 250,000 writes/s the p99 was 0.85 to 1.2 ms in seconds without steal, and no change of the batch interval moved it. We
had guessed that rare events set the tail: page faults, TLB shootdowns, or long steps on a worker. A temporary build that
recorded every loop iteration and every stage of every write showed otherwise. Under 1% of a worker's time was in
iterations over 400 us. The tail was ordinary queueing, in every stage at once.

| Stage, p50 and p99 in us | 8 workers | 4 workers with 2 network threads each |
|---|---|---|
| Scheduled arrival to the owner | 60, 255 | 30, 159 |
| Wait for the batch | 40, 195 | 54, 123 |
| Batch to quorum | 381, 639 | 346, 639 |
| Commit to the client | 42, 161 | 36, 153 |
| Total | 543, 984 | 478, 890, or 650 to 820 in 18 of its 20 tenths of a second |
| Busy share of a worker | 78% to 94%, of which 65 to 74 points are system calls | 34% to 49% |
| Busy share of a network thread | | 47% to 74% |
| Busy share of a drive CPU, which has two log threads | 67% to 78% | 44% to 61% |

Each column is one trace of 2 s. The second had 6 CPUs for the load generator instead of 4, and one 24 ms stall.

A worker's time was 24% batch sends, 22% other sends and 17% receives. A third of the receives' time was pure ACKs, which
Linux sends when two small segments arrive without a reply between them. More workers do not help, because each sends its
own 5 messages per batch. So the logic should run on fewer threads, and the system calls on more.

## Options

| Option | Verdict |
|---|---|
| A sender thread per group that owns the record queues | Not built. Membership and the window would cross threads, in the code that safety depends on. |
| Workers take turns sending each other's batches | Not built, for the same reason. |
| Frontend threads that pass requests to the owner | Not built. The owner would keep the log's system calls, and be about 87% busy (computed). |
| `IORING_SETUP_SQPOLL` rings | Prototyped, and as fast as the choice below. Rejected: replies that are queued when the process is stopped go out when it resumes, past the suspension rule. Its thread also spins for a whole jiffy after each heartbeat, and never yields. |
| **A thread that calls `io_uring_enter` on a ring that the worker fills** | Chosen. Only `io/` changes. |

The thread is the ring's single issuer. The worker writes submission entries and reads completions, so the rings are the
only queues between them. A reply's entry carries a deadline, 50 ms after the gate's answer, and the submitter turns an
overdue entry into a no-op. That also closed a window of about 1 us that workers had always had between the gate and
the system call.

## Which thread does what

One array alternated between the variants every 0.8 s, at 250,000 writes/s. Phases with over 0.25 CPUs stolen were repeated.

| The prototype, with 4 CPUs for the load generator | p50, us | p99, us |
|---|---|---|
| One thread for clients, one for drives | 505, 539, 563, 531 | 787, 847, 1,055, 831 |
| One thread for clients only | 523, 543, 531, 519 | 867, 891, 943, 835 |
| Only sends, on one thread | 623, 663, 635, 603 | 1,263, 1,263, 1,191, 1,119 |
| Only sends, on two threads | 547, 547, 555, 575 | 1,079, 1,007, 1,039, 1,151 |
| Everything except replies to clients, which needs no deadline | 635, 675, 683, 659 | 1,383, 1,887, 1,639, 1,359 |

| The product, with 6 CPUs for the load generator | p50, us | p99, us |
|---|---|---|
| **Connections take turns between the two threads (chosen)** | 463, 471, 485, 477 | 663, 859, 859, 695 |
| One thread for clients, one for drives | 519, 495, 507, 491 | 839, 899, 899, 703 |
| The worker keeps the drives | 489, 489, 469, 471 | 1,311, 919, 711, 815 |
| Batch interval 80 us instead of 120 | 467, 453, 485, 467 | 935, 667, 779, 659 |

## Gain and cost

Commits f925021 and 1912b7f alternated three times on a second VM, whose host needed about 1.5 times the CPU for the same
work. The later commit also has 6 CPUs for the load generator, and 7 for the background instead of 13.

| p99 in ms | Before | After |
|---|---|---|
| `reference`, 60 s | 8.3, 2.5, 5.5 | 85, 2.0, 1.6 |
| Its p50 | 0.99, 0.78, 0.83 | 0.83, 0.72, 0.68 |
| `nvme` | 7.3, 1.5, 3.6 | 2.7, 4.5, 2.3 |
| `read-mix`, reads | 8.0, 1.7, 3.4 | 1.4, 2.0, 0.98 |
| `bulk-neighbors` | 1,335, 31, 1,466 | 844, 5.0, 19 |
| `two-drives-down` | 50, 3.5, 12 | 3.3, 8.1, 2.6 |
| `one-controller` | 5.8, 2.4, 2.9 | 9.7, 1.6, 2.1 |
| `peak`, thousands of writes/s | 306, 355, 342 | 317, 360, 317 |
| CPU per write in `reference`, us | 79, 77, 78 | 95, 93, 93 |

The cost is 4 more polling CPUs. On that host the 7 background CPUs then limit the peak, and they were 92% busy in a refill
on the first VM. The load generator therefore has 5 CPUs now, and the background 8.

## Failures

- **Sleeping network threads spun,** and raised the p99 to 4 to 20 ms on the CPUs that they share with the other
  controller. The kernel can leave `IORING_SQ_TASKRUN` set with no work, and we counted that flag as an event. Now only a
  submission or a new completion counts.
- These changed nothing that 4 or 5 alternating phases could show, and were not kept:

| Attempt | p50, us | Without it |
|---|---|---|
| A log thread yields after 40 us of work, for the drive that shares its CPU | 501, 507, 477, 479, 519 | 477, 505, 509, 489, 501 |
| Workers and network threads never yield | 479, 507, 477, 469, 489 | The same |
| Prefetching received bytes, at 380,000 writes/s | 659, 699, 719, 771 | 623, 743, 707, 743 |
| That, and `prefetchw` on the fragment buffers | 663, 667, 651, 731 | The same |
| Both, and no copy into the payload slabs | 703, 707, 711, 759 | The same |

## Later comparisons

With the [batch limit](overload.md#batches-of-bounded-size) and 5 CPUs for the load generator, commits f925021 and e5aa9c5
alternated three times on the slower VM. There the gain is within the noise.

| | Before | After |
|---|---|---|
| `reference`, p50 in ms | 0.74, 0.83, 0.91 | 0.71, 0.84, 0.77 |
| Its p99 | 3.0, 2.9, 4.1 | 2.3, 7.5, 2.4 |
| Its stolen CPUs | 0.01, 0.05, 0.16 | 0.21, 0.58, 0.08 |
| `peak`, thousands of writes/s | 348, 330, 314 | 313, 355, 334 |

On the first VM, the median p99 of the seconds without steal in a 30-minute run fell from 1.4 to 0.79 ms. Those two runs were
hours apart, and a block map benchmark ran beside half of the earlier one.

One run of commit 1912b7f, in phases of 4 s with at most 0.06 CPUs stolen and 6 CPUs for the load generator, had a p99 of
0.76 ms in `reference`, 0.89 in `nvme`, 0.80 in `one-controller`, 0.95 in `two-drives-down`, 0.95 for reads in `read-mix`, 1.1
in `bulk-neighbors`, 0.77 in `pause-200ms` and 1.4 in `slow-drive`. With 5 CPUs and a host at least as
quiet, the results were as good or better, but the two layouts were never alternated.

Replay after a takeover became slower, as 2 workers do what 4 did. With 8.7 GB unflushed on the slower VM, in two alternating
runs, it took 8.5 and 8.8 s instead of 7.5 and 7.7, and without the object store 10.1 and 11.6 s instead of 7.9 and 8.1.

## Shard count

8 s of the reference load on the slower VM, two runs each. The first figure is p50 and the second p99, in ms.

| Shards | 8 workers | 4 workers with network threads |
|---|---|---|
| 8 | 0.81, 17; 0.83, 8.0 | 0.74, 3.2; 0.77, 5.6 |
| 128 | 0.91, 2.7; 0.93, 3.2 | 1.05, 139; 1.62, 958, both with over 1 CPU stolen |

The default of 32 had a p50 of 0.71 to 0.84 ms on another such VM. With 128 shards, 4% of writes are absorbed instead of 1%,
because each memtable takes longer to fill. We kept 32.

## Reference runs of commits e5aa9c5 and d62d579

`make bench`: 250,000 writes/s for 60 s. The targets are 1 for p99, 3 for p99.9, and 2 for the worst second and volume.

| VM | Achieved, thousands/s | p50 | p99 | p99.9 | p99 of the worst second | p99 of the worst volume | Seconds with p99 under 1 | Stolen |
|---|---|---|---|---|---|---|---|---|
| A | 250 | 0.43 | **0.61** | 0.86 | 0.88 | 0.66 | 60 | 0 |
| A | 250 | 0.50 | **0.80** | 1.4 | 5.3 | 0.91 | 59 | 0.04 |
| A | 250 | 0.52 | **0.98** | 2.9 | 2.6 | 1.2 | 40 | 0.27 |
| A | 250 | 0.61 | 3,441 | 4,686 | 4,850 | 4,686 | 11 | 1.5 |
| A | 249 | 0.64 | 2,425 | 3,932 | 3,981 | 3,981 | 0 | 2.3 |
| A | 246 | 0.56 | 1,745 | 3,064 | 3,441 | 3,342 | 25 | 2.0 |
| A | 250 | 0.52 | 913 | 1,778 | 2,064 | 1,860 | 39 | 1.4 |
| A | 250 | 0.56 | 4,522 | 6,750 | 6,813 | 6,783 | 37 | 1.8 |
| A | 250 | 0.50 | 426 | 1,180 | 1,475 | 1,229 | 38 | 1.0 |
| B | 250 | 0.71 | 2.3 | 6.7 | 17 | 3.5 | | 0.21 |
| B | 250 | 0.84 | 7.5 | 44 | 104 | 49 | | 0.58 |
| B | 250 | 0.77 | 2.4 | 4.9 | 5.6 | 3.7 | | 0.08 |

CPU per write was 88 to 94 us, of which 76 are the 19 polling threads' CPUs. Write amplification was 1.44 to 1.49, and 1% of
writes were absorbed as overwrites. Every block was verified after every run on VM A. On VM B, a later scenario failed before
that step. The third run had `--set preallocation.bucket=31GiB` instead of 23 GiB.

## The cost for reads

Reads do more of their work on the worker than writes do, and there are half as many workers now. With a slow drive in the read
mix, on a slow host without steal, the four workers were 100%, 84%, 70% and 73% busy, and requests queued for 3 s. The profile of
the first is flat: 0.16 of its CPU starts reads, of which 0.11 is the map look-up, 0.16 handles the drives' replies, and 0.08
allocates. 512-byte requests fell from 476,000 writes/s and 573,000 reads/s with 8 workers to 223,000 and 250,000, on different
hosts. [The read path](read-path.md) has the cause, and the fix.

To see whether later changes had made this worse, aaa469e and 1d6f81e alternated three times on the slower VM. The medians are
equal. The tails of the later commit are higher in two runs of three, and the ranges overlap, so that is not settled.

| Reads, in ms | aaa469e | 1d6f81e |
|---|---|---|
| `read-mix`, p50 | 0.70, 0.78, 0.74 | 0.72, 0.79, 0.72 |
| Its p99 | 1.7, 1.9, 7.0 | 6.1, 5.4, 2.2 |
| Its p99 at 200,000 requests/s | 1.2, 1.7, 1.5 | 1.4, 1.3, 0.98 |
| `pause-200ms-reads`, p99 | 2.2, 2.2, 3.7 | 12, 11, 2.4 |

## A lost wake-up

Reads of one volume at queue depth 64 stalled for 201 ms in 5 of 24 seconds. That is the network thread's longest sleep. It waits for
a completion, but the worker consumes the completions, and could take that of the wake signal before the kernel looked for it. The
signal's flag was then already clear, so nothing woke the thread again. The worker now leaves a ring alone until its thread is awake.
A TCP timer was the other guess, but the stalls differed by only 0.2 ms. After the fix, the same 24 s had a maximum of 8.8 ms.
