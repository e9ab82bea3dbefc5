# A backlog was flushed one small memtable at a time

- **Found by** the simulator, whose `recovery` check failed about 1 seed in 8,000.
- **Symptom.** After a bucket outage, a restarted drive waited over 30 s for its admission, which needs a flush of the backlog.
- **Cause.** The indexes of evicted memtables count toward the write buffer. With a share of 64 KiB per shard, as the smallest write buffer gives with
  32 shards, they leave no room to load records. Only the oldest memtable was loaded regardless, once its predecessor had committed. In
  seed 9860 of `1a62ee4`, a shard flushed about 10 memtables per second with a bucket latency of at most 40 ms.
- **Fix.** A shard always loads its oldest 192 KiB, so that loads, uploads and commits overlap.
- **Cost.** Up to 192 KiB more memory per shard. Nothing changes for larger memtables.
- **Second cause.** In an overload, clients refilled three quarters of what was flushed, however large the backlog. In seed 9785, a nearly
  full pool limited flush, and 7 MB took over 30 s to drain. Above 8 times a shard's share they now refill half, which costs them a third of
  their rate meanwhile (`WriteThrottleTest.OverloadLeavesHalfOfTheFlushRateToALargeBacklog`).
- **Limit.** An admission still takes as long as the flush of the backlog.
- **Test.** `CampaignRegressionTest.FlushOfABacklogIsPipelinedDespiteASmallWriteBuffer`.
