# A light writer stalled until `store.flush_age`

**Found by** a model tester, as a lead, and reproduced in a unit test. It was not shown on real processes.

**Cause.** Heavy shards can lower another's limit to a quarter of its share of the write buffer, but a memtable is full only at a third.
Writes then waited for memory, and nothing started a flush for up to 30 s.

**Fix.** A memtable is flushed at once if the write buffer has backpressure and no flush is running.

**Cost.** Smaller segments in that state.

**Test.** `Flush.StartsWhenALowLimitThrottlesAMemtableThatIsNotFull`.
