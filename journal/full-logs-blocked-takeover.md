# Full logs blocked a takeover for good

**Found by** an independent model tester of the write log.

**Symptom.** During a bucket outage, 3 logs of a drive group filled before the other 4, and one of those 4 was paused several
times. After the loss of that drive and a controller, shards stayed offline although every node and the bucket had returned.

**Cause.** Each pause made the owner resend its records into the reserve of the full logs, until nothing was left. Takeover
could then not copy the records in flight to 4 members. Nothing could be flushed, trimmed or admitted before it ended.

**Fix.** Takeover no longer depends on log space. If too few members have room, it commits a root that leaves the old epoch's range
open and the commit sequence unchanged. That owner appends nothing, serves only the reads that the unrepaired records cannot
affect, and flushes them. Its checkpoints list as applied only the pieces that they cover. It then gives up its epoch, and the next
takeover has nothing to repair. No stored format changes, so the logs that an earlier version left in this state are recovered too.

A tester of this fix found that the waiting reads filled the router's window, and so blocked the others. The owner now tells the router to stop counting them.

**Rejected.** A second reserve for repairs: repeated takeovers can use it up as well, and it would not help logs that are already full.
Serving the records from fewer than 4 members: a later failure could remove a value that a read had returned.

**Cost.** In this state, writes and the reads of those records wait for the bucket.

**Tests.** `FullLogTest` in `tests/simulation/takeover_test.cpp`, and `tests/reproductions/takeover/full_logs_block_takeover.py`.
