# A lost record could be dropped only after its drives had found the damage at start-up

- **Found by** an independent model tester of takeover.
- **Symptom.** If 5 old log devices lacked a committed record, the drive group stayed offline and `force-takeover` was refused. If
  a record was destroyed under running drives, the next owner's replay never ended.
- **Cause.** A forced plan dropped a record only if a device had a new log id. A running drive keeps its id and still lists the
  record.
- **Fix.** In the first case the takeover reports old log devices, and a command that follows that report drops the record. In the
  second, a replay or tail repair that gets too few fragments from all 7 drives ends the epoch. Each later attempt reads the
  record again, so the shard resumes unaided if the fragments return.
- **Cost.** The shard is offline meanwhile, also for reads of other blocks. The command drops the shard's later records, including
  any that a new owner committed before its replay reached the loss. Old devices need a second command for the verdict on their
  drive group.
- **Rejected.** A new log id for a running drive that finds damage would take every shard of the drive group offline.
- **Tests.** `lost_record_cannot_be_forced.py` in both variants, `LostRecordTest`.
