# The simulator restored before objects of a running flush were repaired

- **Found by** the simulator: seed 30335 of `e4128fc`. `array restore` refused, as the bucket lacked data of one volume.
- **Trace.** A flush of shard 2 uploaded nine segments by 2.7 s, and then waited for the bucket. At 3.7 s, faults removed many of their objects. At 5.0 s the
  `repair` check passed and the array was `healthy`, as no manifest had these segments and no token showed a rollback. The flush then committed, and its
  root was copied at 5.8 s. The drives were repairing single objects when the schedule destroyed every node at 6.1 s. Four segments had fewer than 5 objects.
- **Cause.** An error of the checker. It looked only at committed segments, and took their repair for the end of the fault. The refusal was right, and
  came within the [time to find absent strips](../docs/storage.md#objects-that-the-bucket-loses).
- **Fix.** Before a restore under load, the schedule also waits until the lost objects of uncommitted segments are back or their segments are dropped,
  and repeats the `repair` check. The earlier checks and their timeouts are unchanged, and so is a run without such objects. With only this change, the
  seed passes on `e4128fc`.
- **Not changed.** A flush does not list its objects again before it commits. A loss just after that listing would have the same result.
- **Tests.** `BucketDamageTest.ObjectsLostDuringTheirFlushAreRepairedAfterItsCommit`, and the same schedule without the wait,
  `RestoreIsRefusedUntilObjectsLostDuringTheirFlushAreRepaired`.
- **Review.** A second model found that the wait, of up to 63 s, also follows a rollback or an emptied bucket. Tokens show those, so the drives must repair
  at once, and the wait could hide a regression in `StripIndex::add_uncommitted_suspects`. `RolledBackObjectsOfARunningFlushAreRepairedBeforeItsCommit`
  now requires that repair. All 6 of its runs fail without the call.
