# An overload was taken for an outage, and not throttled

**Found by:** the `peak` benchmark.

**Symptom:** Unflushed bytes passed the write buffers' size. A bucket pause of 5 s right afterwards gave writes of 15 to
21 s, and no catch-up.

**Cause:** One gap of 0.5 s in flush made a shard's whole backlog count as an outage's, and no shard was throttled until
that was flushed. Conversely, a bucket that stopped while flush waited for space left no upload running, and was taken
for an overload.

**Fix:** Only the bytes written since the last finished flush count. The timeout doubles with each stall, up to 8 s,
until the backlog is gone. The suspension ends once the array's backlog has grown by one write buffer. Any frozen
memtable starts the timeout.

**Cost:** A shard that is already throttled when an outage begins waits until the stall is recognized.

**Test:** `Eviction.BoundsTheBacklogOfAnOverloadWhoseFlushHasGaps`,
`Eviction.ThrottlesAnOverloadBeforeTheBacklogOfAnOutageIsFlushed` and
`Eviction.HidesAnOutageThatBeginsWhileFlushWaitsForSpace`.

**Failed attempts:** With a limit of 4 s, a shard without free space, which flushes every 5 s, had an outage each time.
Doubling the timeout after real outages too stalled a light writer for 4.4 s under a flapping bucket, as an independent
model tester of the fix found. Failing probes now reset it (`repeated_bucket_outage_stalls_writes.py`).

We suspected this fix when writes waited for up to 12 s in `controller-killed`. In three alternated runs, the longest write took 3.3,
1.7 and 12.0 s with it, and 8.9, 8.3 and 12.5 s without it, so it stays.

**Still open:** With the [bound on backlogged writes](survivor-fell-behind.md), `peak:6 store-pause-5s` gave writes of 34, 17 and 19 s, and no
catch-up within 40 s. The pause left 6.1 to 8.6 GB unflushed. Flush, which then reads records back and shares 8 CPUs with collection, did not keep up with
250,000 writes/s, so the logs reached 97% or more. The array served 182,000 to 219,000 writes/s, and most of each wait was in the load generator.
No change of the throttle was tried, as it cannot raise the rate of flush. `make benchmark-test` has the expected failures.

## In the simulator

To look for a wait without a bound, 8 shards at 53% fill had 12 s of overload and a bucket outage of 5 s. The bucket took 1,500 blocks/s, and collection left
about 975 of them to flush: without any fault, that load slowly built a backlog. One run each:

| Load afterwards, writes/s | Longest write with logs of 24 MiB; 48 MiB | Backlog gone, after the outage |
|---|---|---|
| 750 | 5.4 s; 3.6 s | In about 50 s |
| 855 | 7.5 s; 5.8 s | In about 140 s |
| 1,050 | Over 12 s after 45 s, and rising | No |

This is the benchmark's symptom, and we found no defect behind it. Uploads stayed near the bandwidth. While the outage's backlog drained, clients got
about three quarters of the rate of flush, as designed, and the rest of their load queued. The time to catch up follows from the margin of flush over the
load, so only a faster flush would shorten it, and nothing was changed. The simulator does not model the CPU cost of reading records back.
`BacklogTest.BacklogOfAnOverloadAndABucketOutageDrainsUnderLoad` keeps the first case.

## Options, by reasoning alone

| Option | Verdict |
|---|---|
| Only the log throttles | An overload then uses up the space for an outage. |
| One backpressure for the pool, from its total backlog | Its loop gain would be about 3 through the heartbeats' delay, so it would oscillate. The total only switches the shards' throttles on. |
| No suspension: each shard is excused only its own bytes | A replay deliberately starves the other shards' flush, which would throttle them. |
| A timeout that follows the mean gap | One outage raises it for a healthy shard. |
| **A timeout that doubles with each stall, until the shard's backlog is gone (chosen)** | A flush that always has long gaps is excused at most four times. |
