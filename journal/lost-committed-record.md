# One lost record kept its drive group offline

**Found by** an independent model tester of takeover. After a power cut, every fragment of one committed, unflushed record
was damaged. Every shard of the drive group stayed offline until a restore, which loses all unflushed writes of the array.

**Cause.** `plan_recovery` refused a log that lacks a committed record, even when forced, and `force-takeover` needs every
shard of the group to be recoverable.

**Fix.** If all 7 drives have answered, damaged devices stand for members, and the operator forces the takeover, the log ends
before the lost record. The shard's volumes keep a prefix of their writes.

**Failed attempt.** The check for old log devices can miss the same records, and then needs a second command. The first fix let the first
command cover both. A tester showed that devices that were both old and damaged then passed without a warning.

**Follow-up.** The command was still refused for [old devices and running drives](lost-record-without-restarted-damage.md).

**Cost.** The shard's later records are dropped although they are intact. Applying them would give a state that the volume never had.

**Tests.** `RecoveryPlanTest.DropsALostCommittedRecordOnlyIfForcedAndEverySlotHasReplied`,
`tests/reproductions/takeover/one_lost_record_keeps_drive_group_offline.py`.
