# Load balancing

## Problem

Shards were assigned to workers by number. With the reference skew the hottest shard has 10.3% of all writes, and its
worker 17% where an equal share is 12.5% (computed). More workers did not help: with 6 per controller the hot shard still
shared its worker, which kept 15%. A worker's cost is about 45 us per batch plus 18 us per write, so the busiest one set
both the tail and the peak.

## Options

| Option | Verdict |
|---|---|
| Choose a volume's shard by load when it is created | The load is not known then. |
| Move only the owner, and leave the router and the connections | Every request would cross threads twice. A cache line from another core costs 300 to 500 ns here. |
| Drain the router, and start a new one on the other worker | A stalled write would block the move and the reads behind it. Two live routers of one controller would break the table of applied writes, which has one session per controller. |
| The leader chooses the worker on both controllers | Two routers would have to move in step. |
| **Transfer the router with its open requests, then run a takeover (chosen)** | No new recovery rule: open pieces are resent to the new epoch as after any takeover. |

Between controllers, a move helps only if the hosts follow. NBD clients do not, and forwarding costs the receiving
controller most of what ownership does. So only shards with 90% NVMe load move there.

## Details that were wrong at first

- A takeover's epoch was `(counter, controller, process boot id)`, with the counter kept by the worker. A second worker
  could have reused an epoch. Each worker now has its own boot id.
- Forwarded messages were checked against the session of the worker that received them. Once they can arrive at any
  worker, that one may not have started the session, and would drop a piece for ever. Only the home checks.
- With equal gains the planner chose the first target, and then needed a third move. It now prefers the lighter one.
- The simulator's check for takeovers without a fault failed on seed 1723, where a move followed the end of the load.
  It now allows a change of worker when the run's threshold is 1 request/s.

## Large requests

A batch used to hold at most 128 KiB of each shard, to bound the delay that large writes add. That is also 32 small
writes, so it capped a hot shard whenever its worker's iterations grew long, and it did nothing about large reads. Pacing
by time replaced it. A smaller window for large requests would have been simpler, but its throughput depends on the log
device: 128 KiB per round trip is 128 MB/s at 1 ms.
