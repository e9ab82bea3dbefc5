# A controller that is alive but slow

## Problem

Failure detection knew only silence. A controller with 10% to 30% packet loss, 50 ms of delay, 20 Mbit/s or little CPU kept its
shards, or timed out and took them back at once: stalls of 4 to 9 s, and 27 view changes in 200 s. A shorter failure timeout
would not help, because such a controller keeps answering, and a false takeover resets clients.

## What to measure

| Signal | Why not, or why |
|---|---|
| Write latency | Overload, slow log devices and a full buffer raise it too, and an idle peer has none to compare |
| Round trip to a quorum of drives | With 10% loss, four of seven heartbeats are lost in only 0.3% of the rounds |
| The share of intervals with any late heartbeat, without the two worst drives of each drive group | Sees loss, delay and queues, needs no extra messages, and an idle peer has it too. Chosen |

CPU starvation is measured by the overshoot of a 20 ms timer, since a quota with a period of 100 ms would never delay a
100 ms timer. Workers count only below 2,000 requests/s, because overload makes them late as well. Workers that alone are
starved, and still serve more than that, are therefore not detected.

The verdict is relative: 60% here and at most 15% on the peer. On two CPUs with four busy loops, and all load on one
controller, the peaks of the two controllers were 65 and 60, 20 and 40, 30 and 45, 10 and 10, and 70 and 30. The last was too
close, so a controller that waits for the CPU must also wait six times as long as its peer.

## What to do

A controller without the bucket [only hands over its shards](bucket-access.md). A slow one must also close its ports, or NBD
hosts would keep using it as a slow forwarder.

Once idle, a controller with 20 Mbit/s is punctual again. In a build that ignored the load tests by mistake, it returned after 3 s and
yielded again 1.3 s later. It now has to echo 1 MiB off the drives in 170 ms, and get 100 ms of CPU time in 400 ms.

The same run showed another mistake. The leader ended the session whenever the drives said that its peer was slow, which they still did
for 100 ms after the peer had recovered and joined. Only the change to slow ends it now.

## Results

A `dev` array at 1,000 requests/s of 8 KiB, with one controller in its own network namespace (`test_slow_controller.py`), on a busy machine.
Each cell has the leader, then the follower, in seconds.

| Fault | Until the peer owns every shard | Longest request |
|---|---|---|
| 10% loss in each direction | 1.6, 1.6 | 1.1, 0.8 |
| 30% loss | 1.5, 1.1 | 2.3, 1.6 |
| 50 ms round trip | 1.7, 1.6 | 0.8, 0.4 |
| 20 Mbit/s | 1.8, 1.5 | 1.8, 1.6 |
| Stopped for 90 ms in every 100 | 1.5, 1.5 | 0.2, 0.1 |

## Blocked output

A full pipe on standard error blocked the first thread that logged, and a takeover logs. A thread of its own now writes the lines. Making
the descriptor non-blocking would change it for every process that shares it, and has no effect on a file. With the output of the survivor and
three drives blocked, the longest request during a takeover took 0.04 to 0.07 s. The credentials file is also read on another thread now.

## Equally slow links under uneven load

With both controllers at 20 Mbit/s, one simulator seed had a controller yield. Lateness cannot tell an idle link from a fast one.
A controller whose peer is late 25% of the time now runs the bandwidth test, which makes it late too if its links are slow.

That alone left 3 needless yields in 20 runs at 20 Mbit/s or 30% loss, each soon after the fault began, with the peer at 10 to 15%.
Slow links delay its figures too. Unless the peer reports 0%, a controller now waits 12 observations in place of 4.
