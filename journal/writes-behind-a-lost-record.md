# Writes were acknowledged behind a lost record

- **Found by** an independent model tester of the changes to the log.
- **Symptom.** With one record damaged on its 5 holders and another drive paused, the shard acknowledged 449 writes in 10 s. The
  advised `force-takeover` dropped them all.
- **Cause.** The replay reported a loss only once all 7 drives had answered.
- **Fix.** It ends the epoch once the responding drives cannot supply the record and one of its holders lacks its fragment. Only
  the command still needs all 7. Its advice now says that later writes are dropped.
- **Cost.** The shard is also offline while a silent drive has the second fragment.
- **Test.** `writes_acknowledged_behind_lost_record.py`.

## Writes that commit before the replay reaches the damage

Until that read, the owner sees the same as with an intact log, which it must serve without waiting for the replay. In a bucket outage
that lasts as long as the outage. These writes were still dropped.

- **Fix.** Running drives keep each record's header in memory. The forced takeover reads the whole log, stores a record of its own epoch
  in place of each lost one, and commits a root that assigns those sequences to that epoch. A discard is restored from its header. A write
  becomes a lost write, whose sectors give I/O errors until they are overwritten. Every other record is kept.
- **Rejected.** Skipping the record would return older data without an error.
- **Mistake on the way.** `status` named the volume only after a read had failed, because an owner looked for lost sectors only at its start.
- **Cost.** Record operation 4, which release 0.4.0 takes for damage, and protocol version 7. The volume has a gap instead of a prefix of its writes.
- **Open.** Drives that have restarted have no header, so the log still ends before the record. So it does if the replacements do not fit in
  the root or the logs' reserve, which no test covers.
- **Tests.** `tests/simulation/lost_record_test.cpp`, where `ExpectedFailureWritesBehindALostRecordSurviveARestartOfItsDrives` shows the
  open case, and `lost_record_cannot_be_forced.py`.
