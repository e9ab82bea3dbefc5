# A commit waits behind 128 deferred writes (open)

**Found by** an independent model tester of the scheduler. Under a limit of 50 IOPS, an NBD connection with a generation had 1,000 scattered
writes and 150 rewrites outstanding. Its commits took 16.5 s in place of 0.04 s after a takeover, after another client's first write to the
shard, or after one write of 128 KiB. No data is lost.

**Cause** (from reading). With `kMaxPassedWriteCount` deferred writes, `WriteSequencer` defers every new write, which can then start only
[conditionally](write-order-during-proof.md). After the shard's refusal version changes, the condition is unknown until every submitted write has
finished. A deferred write over 64 KiB is never conditional, and holds all later ones.

**Not fixed.** Two changes were considered, and neither was tried. Comparing each new write with all deferred ones takes quadratic time, which the
bound prevents. An index of the deferred ranges, which overlap each other, would replace the check that orders overlapping and abandoned
writes. An error there would lose data, which is worse than this stall.

**Test.** `tests/reproductions/clients/refusal_queues_commits_behind_backlog.py` is an expected failure.
