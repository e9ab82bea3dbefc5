# Telling an overload from an outage

## Problem

In a `peak` run of 083cb1d, with 1.3 CPUs stolen, unflushed bytes grew by 807 MB/s and passed the write buffers' 4 GiB. A bucket pause of
5 s right after it had a p99 of 21 s, and did not catch up in 40 s. That run was not traced. We found three faults by reading the code:

| Fault | Change |
|---|---|
| One gap of 0.5 s in flush made a shard's whole backlog count as an outage's. | Only the bytes written since the last finished flush count. |
| No shard was throttled until those bytes were flushed, however fast the backlog grew. | The suspension ends once the array's backlog has grown by one write buffer. |
| Afterwards each shard got 4 times its share on top of its backlog: 16 GiB in all. | Shards divide the write buffer as usual. |

The opposite mistake was possible too. A bucket that stopped while flush was waiting for space left no upload running, and so was taken for an
overload. Any frozen memtable now starts the clock.

## Options, by reasoning alone

| Option | Verdict |
|---|---|
| Only the log throttles | An overload then uses up the space for an outage. |
| One backpressure for the pool, from its total backlog | Its loop gain would be about 3 through the heartbeats' delay, so it would oscillate. The total only switches the shards' throttles on. |
| No suspension: each shard is excused only its own bytes | A replay deliberately starves the other shards' flush, which would throttle them. |
| A timeout that follows the mean gap | One outage raises it for a healthy shard. |
| **A timeout that doubles with each stall, until the shard's backlog is gone (chosen)** | A flush that always has long gaps is excused at most four times. |

The cap was 4 s at first. `Collection.DeletesNothingUntilTheCheckpointIsCopied` then failed: without free space a shard flushes every 5 s,
which was an outage each time. It is now 8 s.

## Result

One run, with 0.06 CPUs stolen and the profiler on. At depth 8,192, unflushed bytes were 0.8, 2.0, 2.4 and 1.8 GiB in its four seconds. The
pause that followed had a p99 of 2.2 ms, with the logs at most 58% full. We do not know whether that run had a gap, so the evidence for gaps is
`Eviction.BoundsTheBacklogOfAnOverloadWhoseFlushHasGaps` and `Eviction.ThrottlesAnOverloadBeforeTheBacklogOfAnOutageIsFlushed`.

A shard that is already throttled when an outage begins stops until the stall is recognized: for 0.7 s in one run at 75% fill.
