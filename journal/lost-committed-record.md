# One lost record keeps its drive group offline

**Found by** an independent model tester of takeover. After a power cut, every fragment of one committed, unflushed record
was damaged. `status` advised `force-takeover` for the group's other shards, and the command was refused.

**Cause.** `plan_recovery` refuses a log that lacks a committed record, even when forced, and `force-takeover` needs every
shard of the group to be recoverable. The advice for damaged logs did not check that.

**Fix, partial.** `status` advises the command only if it is accepted, and the manual states the limit. The group still stays
offline until a restore from the bucket. Serving it needs a root with a lower commit sequence, and the checks for old log
devices would have to accept that. This was not attempted.

**Cost.** None: only the advice changed.

**Tests.** `DamagedLogsGetTheAdviceToForceATakeoverOnlyIfItIsAccepted`, and the expected failure
`tests/reproductions/takeover/one_lost_record_keeps_drive_group_offline.py`.
