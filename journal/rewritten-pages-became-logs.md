# Reads and commits waited behind rewritten pages

**Found by** an independent model tester of the scheduler. Under a limit of 80 IOPS, a plain NBD client wrote 2,000 scattered 8 KiB pages a second
time, or resent them after reconnecting. Other connections' reads and commits took 15 s in place of 0.04 s.

**Cause.** One exact rewrite of up to 16 KiB started a log with its own stream id, so over 1,000 flows took turns at the limit.
[An earlier fix](resubmitted-writes-became-logs.md) covered only the frontend's own resubmissions.

**Fix.** A write that ends where its predecessor ended can continue a stream, but gets no id of its own. Such writes share 7 streams, by the
logarithm of their number of rewrites. A log gets its own id when it advances.

**Rejected without a trial.** In the random stream, commits within one page would wait behind their connection's checkpoint. In a single
shared stream, they would wait behind its second checkpoint.

**Cost.** Until a log first advances, it shares a flow with its connection's pages that were rewritten about as often, and collisions evict its
entry sooner. Scattered writes that each overlap and extend an earlier write are still separate logs. Speed was not measured.

**Tests.** `StreamDetectorTest.RewrittenPagesShareFewStreams` and `tests/reproductions/clients/rewritten_pages_starve_reads.py` fail without the
fix. `CommitsWithinOnePageAreSeparateFromNewAndRewrittenPages` and `FollowsALogThatRewritesWholePages` pass before and after it.
