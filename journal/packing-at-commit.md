# Packing at commit

## Problem

A worker copies each committed block to a slab, and flush later reads it from memory to pack it and compute parity. If the worker
packed the block while it is in the cache, the open segment could be the write buffer, and one pass over memory would go.

## Measurement

`packing_benchmark` runs both designs with the product's `PayloadArena` and `SegmentData`, for the 8 shards of one worker. It is a
model of the byte path, not an array. CPU time per block in five rounds, in us:

| | Worker | Background | Total |
|---|---|---|---|
| **At flush (kept)** | 0.25 to 0.26 | 0.71 to 0.81 | 0.96 to 1.06 |
| At commit | 0.56 to 0.65 | 0 | 0.56 to 0.65 |

In a profile of the array at 471,000 writes/s, flush's packing took 1.0 us of the background's 15.2 us per write. So the design
can raise a peak that the background limits by at most 7%, and at 75% fill by half of that, as collection still packs the rest.
It adds 6% to the workers, on the acknowledgment path.

## Decision

We had expected more, from 200 us per MiB for a pass over cold memory. That figure is right, but it is only 0.8 us per block.
The design was not built into the store, because it also costs this:

- Segments would be in commit order, not key order, so reads of neighboring blocks would not coalesce.
- Overwrites would not be absorbed. A database log rewrites its last block on nearly every commit.
- Each shard would hold a whole open segment with parity: 56 MiB at the default strip size.
- Partial blocks and replay would still need packing at flush.

## On a 75% full array

The design was still not built, but a profile of the running array bounds its gain. Of 14,500 background samples, flush spent 500 on
finding, fetching and copying payloads, which would go, and 180 on parity and checksums, which would move to the workers. That is under 5%,
and the workers have since become [the limit of the peak](nearly-full-array.md#the-peak).
