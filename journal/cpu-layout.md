# The roofline, and the division of the CPUs

Host A and host B are 32-core VMs of the same size. B needs about 1.4 times the CPU time for the same work, and 250,000 writes/s have
a p99 of 1.3 ms or more there. Phases lasted 2 to 6 s, on builds with counters in the polling loops, so none shows a sustained rate.
Latencies are in us.

## Roofline per 4 KiB write

WA is the write amplification: 1.44 at 53% fill, and 3.0 at 75%.

| Resource | Per write | At 53% fill |
|---|---|---|
| Network bytes from a controller | 10,670 + 5,734 WA | 18,926, measured |
| All network bytes | That, 4,124 from the host, 5,734 WA to the bucket, and 4,096 (WA - 1) for collection | 33,100 |
| Messages | 2 for the host; 333,000/s for the log at any rate | 3.3 at 250,000/s |
| Log device | | 11,842 bytes in 0.52 writes, measured |
| Passes over cold memory | The log's 11,842 bytes, the slab's 2 x 4,096, and 5 passes over the strips | 61,000 bytes: 12 us at 200 us per MiB |

| Busy CPUs on host A | Available | At 250,000/s | At 400,000/s | Largest parts at 400,000/s |
|---|---|---|---|---|
| Load generator | 5 | 2.8 | 4.0 to 4.6 | Sends 2.7 |
| Network threads | 8 | 4.2 | 5.4 to 6.1 | Replies 1.9, appends 1.5, receives 1.4 with 0.6 of pure ACKs |
| Workers | 4 | 1.7 | 2.3 to 2.6 | Fragments 0.6, commits 0.5 |
| Log threads | 7 | 3.3 | 4.0 to 5.3 | Replies 1.1, receives 1.0, tmpfs writes 0.8 |
| Background | 8 | 3.5 | 5.8 to 6.6 | 10 us x WA per write; over 40% is TCP |

At 400,000 writes/s every stage is 60% to 90% busy, and a send costs 5 to 7 us of cache misses in the kernel. No stage can give a CPU to
another. The background limits the peak to about 470,000/s, and the foreground to 590,000/s.

## Attempts on 32 CPUs

| Attempt | Result | Without it |
|---|---|---|
| [Background steps on polling CPUs](cooperative-steps.md), [packing at commit](packing-at-commit.md) | Not kept | |
| A, 400,000/s: batch interval 170 or 220 us | p50 795 and 815 | 703 |
| A, 400,000/s: workers share the sends of 2 network threads | p50 903 | 703 |
| A, peak: 1 network thread, and 12 background CPUs | 408,000, 396,000 | 474,000, 443,000 |
| B, peak: two network threads on one CPU, and 10 background CPUs | 334,000; p50 1,479 at 250,000/s | 340,000, 356,000; 671 |
| B, peak: log threads on 6 or 5 CPUs | 363,000 and 349,000 | The same |
| B, 250,000/s: the same 5 drives for 20 batches | p50 687, p99 1,287 | 671, 1,439 |

In A's quietest minute, p99 was 619 at 250,000/s and 927 at 350,000/s. At 400,000/s two seconds before collection began had 783 and 839.
With collection, writes were throttled for over 100 ms.

At 75% fill, 250,000 writes/s need over 8 background CPUs. With `controller.network_thread_count=1` there are 12, and A achieved
249,000/s at a p50 of 563. It used only 8.1 of them, unflushed bytes grew by 185 MB/s, and p99 was 10 ms. So more CPUs alone do not
suffice; we infer that collection waits for free space.

## 24 CPUs

The old layout left 1 CPU for the load generator. Now each worker has one network thread, and makes a send itself when that thread has 3
more pending. The log threads get 6 CPUs, the background 5 and the load generator 5. At 250,000 writes/s:

| Host | Variant | p50 | p99 |
|---|---|---|---|
| A | The network thread makes all sends; batch interval 170 us | 795 | 2,351 |
| A | Shared sends; 7 log CPUs and 4 background CPUs, which were 98% busy and fell behind | 519 | 887 |
| A | Shared sends; 6 and 5; batch interval 170 us | 607 | 1,003 |
| A | Shared sends; 5 and 6; batch interval 170 us | 635 | 1,471 |
| B | **6 and 5 at 120 us (chosen)**, two arrays | 711, 919 to 1,023 | 1,631, 2,175 to 4,799 |

On B, a difference of 2 or 5 pending sends changed nothing. The chosen variant has no run on A. A third array on B, with 0.2 to
5.5 CPUs stolen and the first [polling fix](node-defaults.md#polling-that-never-ended), achieved only 91,000 to 204,000 writes/s.

## 28 drives

Each worker had logs on two drive groups, and so sent twice the batches. From 4 drive groups on, each controller now has its own half. On
B, p50 fell from 1,095 to 779 and p99 from 1,967 to 1,391, where 14 drives had 675 and 1,287. Another run, with 0.4 CPUs stolen, had 895
and 2,687. Doubling the batch interval instead gave 951 and 1,599.

With 4,000 volumes the load generator was 95% busy on B. The one run had 0.6 to 1.4 CPUs stolen, and a p50 of 911 to 1,311.
