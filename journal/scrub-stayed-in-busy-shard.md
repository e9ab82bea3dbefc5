# Scrub never left a busy shard

Found by an independent model tester of the storage engine.

**Symptom.** Damaged objects of other shards stayed unrepaired for 4 scrub intervals.

**Cause.** The cursor moved in key order, and a shard's new strips arrived directly ahead of it, faster than it advanced.

**Fix.** On entering a shard, the cursor notes its last strip, and leaves after that one.

**Cost.** A strip that arrives meanwhile waits for the next pass.

**Tests.** `Refill.ScrubReturnsToOldStripsWhileNewOnesArriveFaster` and
`tests/reproductions/store/scrub_never_leaves_busy_shard.py`.
