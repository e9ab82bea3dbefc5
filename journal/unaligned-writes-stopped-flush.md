# Unaligned writes filled a nearly empty pool, and stopped flush

**Found by** an independent model tester. With 8 MiB strips and an uncached map, 15,000 writes/s from sector 63 took the stored bytes above the capacity with 10% live.
Other volumes waited for seconds.

**Cause.** Flush looked up the earlier contents of partial blocks one after another, and discarded every result after 2 s for the whole memtable.
So it stored all those blocks incomplete and uncompressed, faster than collection completes them.

**Fix.** Up to 64 look-ups run at once. The timeout applies to each 16,384 blocks, and the results of earlier ones are kept.

**Cost.** A flush of 100,000 partial blocks can take 14 s in place of 2 s if reads are slow. Aligned writes are not affected.

**Not changed.** Incomplete blocks are still stored uncompressed, and a pass completes 32 at a time. That matters only while reads are slower than 8,192 blocks/s.

**Test.** `IncompleteBlocks.AreNotCausedByAnUncachedMap`. The tester's load of 45 s passes too.
