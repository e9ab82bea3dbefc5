# The speed of the write path

All figures are from the 32-core test VM. Its speed depends on the other tenants of its host: the same build needed 37 us
of CPU per write for the drives on a quiet host and 46 us on a busy one, and the hypervisor withheld from 0 to 16 CPUs in
a given second. Single runs below are therefore indications, and comparisons across hours are not valid.

## Roofline per 4 KiB write, at 250,000 writes/s

| Process | Work | CPU |
|---|---|---|
| Worker | 1 receive and 1 send for the client; 5 sends and 5 receives per batch, which is 2.7 per write on an average worker; 1 copy of 4 KiB; coding and checksums over 10 KiB | 8 polling CPUs, 32 us |
| Drive log threads | 5 receives, 5 device writes and 5 replies per batch; 3 copies of 10 KiB | 7 polling CPUs, 28 us |
| Background, all processes | 1.5 x 1.4 x 4 KiB = 8.6 KiB of strips, copied 7 times (pack, send, receive, file, libcurl, send, receive) and checksummed twice | 18 to 23 us |
| Load generator | 1 send and 1 receive | 4 polling CPUs |

A loopback send runs the receiver's TCP input too, and costs about 5 us, mostly in cache misses on sockets that another
CPU touched last. In a profile at a 60 us batch interval the workers were about 90% busy, nearly all of it in the TCP
stack; the largest function of ours was the checksum, at 2%. So the number of messages sets the ceiling, and the busiest
worker reaches it first. Shards are assigned to workers by number, and the reference skew gives one worker about 17% of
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

## Not solved

- **Overload is not graceful.** When the host withholds several CPUs at 250,000 writes/s, or at 400,000, single volumes
  stall for 2 to 8 s, and one phase fell to 91,000 writes/s. In the runs that we sampled, stored bytes overshot the 95%
  at which space backpressure starts, so every shard of the group stopped until collection caught up. Controllers also
  upload strips themselves when drives seem slow, which adds work at the worst time.
- **Workers are not balanced by load.** Moving a shard between workers needs its router and its NBD connections to move too.
- **Reads double the replies.** Each batch with a read gets 5 epoch confirmations, and strip reads use other
  connections. Sending both on one connection would save about 4 of the 26 socket operations per batch (computed).
- **Uploads copy twice.** `sendfile` from the stored strip would avoid libcurl's copy and the socket's, for plain HTTP.
- Not built or compared: whole copies against fragments, a delayed resend against the spare fragment, other shard counts.
