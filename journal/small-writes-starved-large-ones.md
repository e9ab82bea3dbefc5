# Slow small writes starved a shard's large writes

**Found by** an independent model tester of the client protocols.

**Symptom.** While small writes took over 50 ms, a write of 1 MiB to another volume of the shard got no reply for 25 s, the longest
time tried.

**Cause.** A router takes its owner for stalled, and keeps its backlog, while a write has been open for 50 ms. Small writes are
exempt, so there was always such a write.

**Fix.** The 50 ms restart at each result.

**Cost.** A slow owner can have 1 MiB of backlog open ahead of small writes.

**Test.** `ShardRouterTest.SlowSmallWritesDoNotStarveALargeWrite`.
