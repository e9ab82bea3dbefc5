# Production-size counts

With 950,000 strips per drive, `healthy` came 126 s after a power cut, and a failback paused a worker for up to 221 ms.

- The audit listed one page at a time. It now lists 32 key ranges at once. The boundaries come from the live sets, since one
  range per shard would stay serial for a single large shard. The first version gained nothing after a restart: the drive began
  an audit before it had any live set, and finished that serial one first (16 s for 160 pages in the unit test). That audit
  now ends when the last set arrives.
- Orphan sweeps listed the whole bucket at 2 s, 4 s and so on. The interval is now at least 10 ms per segment.
- Whoever dropped the last reference to a run freed its cached pages. The manifest now keeps that reference and disposes of it in
  the background. A deleter that posts to an executor was rejected on paper, as a run can outlive the executor.

The gain of these changes has not been measured at full size. `many-strips` is the scenario for that, and needs about 55 GB of tmpfs
(computed). It first reached a seventh of its count, because padding made every one-block segment a victim of collection.
`many-strips:5 --profile dev --scale 0.02` on 4 shared CPUs then had 19,274 strips per drive. Failover stalled writes for 207 ms and
failback for 57 ms, and the array was `healthy` 5.7 s after a power cut.

`block_map_benchmark --entries 916000000 --map-fraction 0.2` times a fifth of a pass over one of 32 shards of 120 TB, with 5+2
segments. One run on a loaded machine sustained 47,000 writes/s in 1,230 MiB. The shard's share of the load is 7,800 writes/s.
