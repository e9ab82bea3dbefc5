# An overload was taken for an outage, and not throttled

**Found by:** the `peak` benchmark.

**Symptom:** Unflushed bytes passed the write buffers' size. A bucket pause of 5 s right afterwards gave writes of 15 to
21 s, and no catch-up.

**Cause:** One gap of 0.5 s in flush made a shard's whole backlog count as an outage's, and no shard was throttled until
that was flushed. Conversely, a bucket that stopped while flush waited for space left no upload running, and was taken
for an overload.

**Fix:** Only the bytes written since the last finished flush count. The timeout doubles with each stall, up to 8 s,
until the backlog is gone. The suspension ends once the array's backlog has grown by one write buffer. Any frozen
memtable starts the timeout. The fix comes from unreleased work.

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
No change of the throttle was tried, as it cannot raise the rate of flush. The benchmark is the only test.
