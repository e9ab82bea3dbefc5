# The speed of the write path

All figures are from the 32-core test VM. Its speed depends on the other tenants of its host: the same build needed 37 us
of CPU per write for the drives on a quiet host and 46 us on a busy one, and the hypervisor withheld from 0 to 16 CPUs in
a given second. Single runs below are therefore indications, and comparisons across hours are not valid.

## Roofline per 4 KiB write, at 250,000 writes/s

This is the layout with 8 workers. [Network threads](network-threads.md) halve the batches, and has its profile.

| Process | Work | CPU |
|---|---|---|
| Worker | 1 receive and 1 send for the client; 5 sends and 5 receives per batch, which is 2.7 per write on an average worker; 1 copy of 4 KiB; coding and checksums over 10 KiB | 8 polling CPUs, 32 us |
| Drive log threads | 5 receives, 5 device writes and 5 replies per batch; 3 copies of 10 KiB | 7 polling CPUs, 28 us |
| Background, all processes | 1.5 x 1.4 x 4 KiB = 8.6 KiB of strips, copied 7 times (pack, send, receive, file, libcurl, send, receive) and checksummed twice | 18 to 23 us |
| Load generator | 1 send and 1 receive | 4 polling CPUs |

A loopback send runs the receiver's TCP input too, and costs about 5 us, mostly in cache misses on sockets that another
CPU touched last. In a profile at a 60 us batch interval the workers were about 90% busy, nearly all of it in the TCP
stack; the largest function of ours was the checksum, at 2%. So the number of messages sets the ceiling, and the busiest
worker reaches it first. Before [load balancing](load-balancing.md), the reference skew gave one worker about 17% of
the load (computed) where an equal share is 12.5%.

The background profile is flat. At 375,000 writes/s the drives took 5.0 CPUs, the controllers 3.8 and the stand-in 1.8,
and no function exceeded 0.6. With 13 CPUs for it, and 19 polling, this layout ends between 400,000 and 500,000 writes/s.

## What each change gained

| Change | Measurement |
|---|---|
| [Preallocation](preallocation.md) | 92,000 to 250,000 writes/s achieved |
| Batch interval 60 us | p50 643 us; p99 1.1 to 1.7 ms in each quiet second |
| **120 us (chosen)** | p50 451, p99 891, p99.9 1,383 us at 250,000. At 400,000: 551, 1,415 and 1,951 us. |
| 200 us | p50 493, p99 1,119 us. At 400,000: 587 and 1,999 us. |
| 6 workers per controller, 150 us | Worse: p50 563 us, and 254,000 achieved of 400,000. The background had 9 CPUs, and a worker's shards were unevenly many. |
| Workers reserved for failover | One controller, 250,000 offered, three alternating runs on a busy host: 203,000 to 226,000 achieved and p50 14 to 21 ms without; 246,000 to 250,000 and 1.2 to 1.7 ms with. |

We expected a longer batch interval to trade latency for CPU. From 60 to 120 us it lowered the median as well, because
the workers stopped queueing.

Reserving workers doubles their number to 8 per controller, and the local profile puts each reserved worker on the CPU of
a busy worker of the other controller. In the same alternating runs, with both controllers up and the host overloaded,
p50 was 3.3 to 5.7 ms with it and 2.0 to 2.6 ms without. That comparison also changed the background threads from 4 to 6
and the polling time from 20 to 1 ms. We suspected that heartbeats made the reserved workers poll, so a thread now polls
only after 16 busy iterations; the host was too noisy to show whether that removed the difference.

Raising the minimum hedge delay of reads from 600 to 900 us, and polling only under load, were not measured by themselves.

## The machine

The VM's speed depends on its host in two ways, and only the first shows in `stolen_cpus`.

| Probe | Result |
|---|---|
| Time that pinned spinning threads lose in gaps over 0.3 ms, on a busy host | 1.1% with 8 threads, 2.1% with 16, 6.1% with 24, 8.1% with 32; gaps of up to 90 ms |
| One cache line from another CPU | 300 to 530 ns, and 170 ns for one pair |
| A dependent load over 32,768 pages | 158 ns with huge pages in the guest, and 503 ns without; 19 ns over the same lines packed together |
| One binary at 250,000 writes/s, in seconds without steal | p50 443 us, and an hour later 607 us with a p99 of 1.3 to 2.0 ms |

A thread that loses 1% of its time in long gaps sets the p99 by itself. A second VM of the same size lost 8 to 16 CPUs in
all of six runs, and achieved 128,000 to 147,000 writes/s.

To compare designs on such a machine, a temporary build read its parameters from shared memory, and one array alternated
between them every 1 to 1.5 s. That makes medians comparable. Tails still are not, so they are given for completeness.

## Trade-offs

250,000 writes/s on the reference array, in alternating phases, in us. Phases with over 2 CPUs stolen are left out.

| Variant | p50 | p99 | Verdict |
|---|---|---|---|
| Batch interval 120 us | 863, 691, 699, 787 | 4,767, 1,535, 1,655, 2,271 | Kept |
| 160 us | 723, 839, 751, 675 | 1,751, 2,351, 2,191, 1,647 | No difference |
| 200 us | 735, 851, 739, 647 | 1,791, 2,399, 1,911, 1,583 | No difference |
| The interval follows the appends' queueing delay, from 120 us | 811, 755, 751, 575 | 3,071, 4,063, 1,631, 1,407 | No difference; not kept |
| The same, from 80 us | 727, 667, 783, 599 | 1,823, 1,407, 2,559, 1,159 | Within the noise |
| 16 log writes in flight before small ones are held back, instead of 4 | 659, 699, 815, 667 | 1,359, 1,591, 2,799, 29,183 | No difference |
| Another array: polling, with a spare fragment | 743, 791 | 9,087, 14,143 | Kept |
| Sleeping in place of polling | 1,215 | 9,983 | Saves 4 us of CPU per write, and costs over 400 us |
| No spare, only the delayed resend (commit 8b66843) | 623, 759, 643 | 1,983, 9,791, 9,919 | About 90 us faster, as it sends a fifth fewer messages. See below. |
| 100 `pause` instructions in each idle poll, to favor a sibling hyperthread | 707, 839, 607, 687 | 2,255, 3,359, 1,199, 3,375 | No difference from 567, 719, 547, 599 |

Without the spare, 0.4% of batches meet a device stall, and every later record of the shard waits for the resend, which
takes about 900 us in all. We kept the spare because of that computed tail, which this machine could not resolve.

The closed-loop peak did not depend on the interval either: 397,000 and 409,000 writes/s at 120 us, and 410,000 and
393,000 at 400 us. At that rate the load generator's 4 CPUs were 83% busy, the workers 88% and the log threads 68%, and the
background took 8.1 CPUs, so no single stage is the limit.

Whole copies, sending 4 and waiting for 3 (commit bb93ecf), had a p50 of 787 us against 671 us for fragments, in one 12 s
run each, with 1.2 and 1.6 CPUs stolen. They need 16 KiB of log per write instead of 10.

## Further changes and attempts

| Change | Measurement |
|---|---|
| [Load balancing](load-balancing.md) | The busiest worker's share of a closed loop fell from a computed 17% to 14% to 15%. Not timed by itself. |
| [Collection that keeps ahead](overload.md), and [a cheaper byte path](bulk-path.md) | With all the changes of this table, p99 fell from 6 to 20 s to 6 to 15 ms, and CPU per write from 102 to 106 us to 79 to 80 us, in three alternating 60 s runs. |
| 12 workers and 150 to 160 us | Worse on a slow host: p50 1,039 us over NVMe/TCP against 803, and 79 us of CPU per write at the peak against 60. On a fast host the peak was 425,000 and 436,000 against 316,000 and 323,000, before the collection changes. |
| Epoch checks share an append's reply | Saves a third of the replies in the read mix (computed). Read p50 1,087 and 835 us with it, and 1,019 and 1,071 without: inconclusive. |
| Pacing large requests | Inconclusive, because the workers had no spare time in either variant: p50 719 to 1,255 us with it, and 671 to 939 without. |
| A cache of the volumes that exist | Removes a look-up that took 0.5 us per write in the profile. |
| Polling continues after a thread was descheduled | A gap of 1 ms used to end polling, and added wake-ups to the delay. Not measured by itself. |
| 16 receive buffers instead of 128, to keep them in the cache | No change in the profile, in two alternating runs each. Not kept. |
| UDP in place of TCP for appends | In a model of the traffic, a worker's send took 7.5, 8.8 and 8.3 us against 8.2, 11.0 and 11.5, and a drive's 6.0 to 6.8 against 7.4 to 10.1. A quarter less does not pay for loss recovery and congestion control. Not built. |

A worker's send has a flat profile: no function exceeds 5%, because it is a chain of misses on lines that another CPU
wrote last. At 25,000 writes/s per worker, sends took 17 us per write, receives 5, other kernel work 4 and our code 8.

## Not solved

- **On a slow host the workers had no spare time at 250,000 writes/s.** [Network threads](network-threads.md) solved that,
  and the background CPUs are now the first limit there.
- **NVMe/TCP requests cross threads twice,** with four allocations that another thread frees.
- **A drive that runs 2 ms in every 20 raised p99 2.3-fold,** where a paused one cost nothing. With network threads,
  alternating phases gave 827 and 1,119 us against 779 and 931. A trace showed that it gets under 1% of its group's appends,
  and that the tail comes from the other six, where one shares a CPU with a busy drive of the other group.
- The first 30-minute run reported a flat bucket of 950 MB, because the script read only the first page of the listing.

