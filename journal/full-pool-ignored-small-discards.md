# A full array ignored small discards

Found by an independent model tester of the storage engine.

**Symptom.** Writes got ENOSPC although discards had brought the volumes below 85%.

**Cause.** Only a pass lowers the live bytes. Discards started one only from 1% of a shard, and a full array takes no writes
that could.

**Fix.** In a full pool, any discard is flushed after 1 s and starts a pass.

**Cost.** One pass per flush of discards while the pool is full.

**Tests.** `Collection.SmallDiscardEndsAFullPool` and `tests/reproductions/store/full_array_ignores_small_discards.py`.
