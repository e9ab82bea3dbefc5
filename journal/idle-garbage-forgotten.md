# An idle shard's garbage was forgotten after a restart

Found by an independent model tester of the storage engine.

**Symptom.** After controller restarts, other volumes' writes stalled at 79% live data.

**Cause.** A new owner ran an idle pass, which takes only segments up to 75% live. A pass without gain reset all estimates of
garbage to 0, so no urgent pass followed.

**Fix.** The counts are kept. An idle pass without gain ends only idle passes, and any other delays the next attempt by 10 s
more than the cooldown. Segments that were unreadable count again after 2 minutes.

An independent model tester found that the first version made an idle shard of a few blocks repeat a pass every 10 s, because padding
counts as garbage. A pass without gain therefore still resets a count below one segment (`Pool.RepeatsNoPassForThePaddingOfOneBlock`).

**Cost.** Under space pressure, a pass without gain can repeat at that interval.

**Tests.** `Collection.ReclaimsTheGarbageOfAnIdleShardAfterATakeover` and
`tests/reproductions/store/idle_shard_garbage_forgotten_after_restart.py`.
