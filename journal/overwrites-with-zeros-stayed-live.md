# Data that zeros had overwritten counted as live

- **Found by** a model's lead, which a unit test confirmed.
- **Symptom.** After plain writes of zeros over half of a shard, `live_bytes` stayed at 62% of the former data. A pool that was full only
  because of overwritten blocks refused writes indefinitely.
- **Cause.** The collection policy assumed that an unmerged run frees at most its own size. A compressed block frees up to 4 KiB, so any
  compressible overwrite had this effect, until such blocks reached 5% of the map and 64 segments.
- **Fix.** An idle shard counts 4 KiB per unmerged block. Once the pool is nearly full, the difference counts as a discard in any shard.
- **Second fix.** An independent model tester found that this made a busy shard of compressible data run a pass after every flush: 24 in 25 s.
  Such a shard now counts its mean block size in place of 4 KiB, [while that cannot fill the pool](mean-block-size-caused-enospc.md).
- **Cost.** More passes for compressible writes on idle shards and in a nearly full pool (not measured).
- **Tests.** `Collection.*Zeros*`, and `CollectionPolicy.CompressibleOverwrites*`.
