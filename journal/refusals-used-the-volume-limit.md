# Refused writes used the volume's limit

**Found by** an independent model tester of the scheduler. Under a limit of 50 IOPS, 800 flows had one waiting write each. After a takeover,
none was acknowledged for 13 s.

**Cause.** A refusal [returns the association's backlog](refused-backlog.md) only if the refused piece's own flow has one. So each write used
a turn of the limit to get its refusal, and the proven writes queued behind all of them.

**Fix.** The router refunds a piece that is refused for a proof to the volume's limit, so the next flow starts at once. The checks that
order writes are unchanged.

**Rejected without a trial.** Returning the backlog whenever other flows wait would not help flows of different associations, and would scan
all flows for each refusal.

**Cost.** The owner can receive pieces that it refuses faster than the limit. A piece that started before a limit changed is refunded at the
new limit. Backpressure is not refunded. Speed was not measured.

**Tests.** `ShardRouterTest.OnlyAcceptedWritesCountAgainstTheVolumeLimit` and `tests/reproductions/clients/many_flows_stall_after_takeover.py`.
The tester's script got its flows from [exact rewrites](rewritten-pages-became-logs.md). It now extends each page, so that fix does not hide this bug.
