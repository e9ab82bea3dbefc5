# Writes were acknowledged behind a lost record

- **Found by** an independent model tester of the changes to the log.
- **Symptom.** With one record damaged on its 5 holders and another drive paused, the shard acknowledged 449 writes in 10 s. The
  advised `force-takeover` dropped them all.
- **Cause.** The replay reported a loss only once all 7 drives had answered.
- **Fix.** It ends the epoch once the responding drives cannot supply the record and one of its holders lacks its fragment. Only
  the command still needs all 7. Its advice now says that later writes are dropped.
- **Cost.** The shard is also offline while a silent drive has the second fragment.
- **Open.** A write that commits before the replay reaches the damage is dropped too. Until that read, the owner sees the same as
  with an intact log, which it must serve without waiting for the replay. Keeping such writes needs a stored way to mark one
  record as lost, which was not tried.
- **Extent.** A tester showed that in a bucket outage the replay does not reach a late record at all, so this lasts as long as the outage.
- **Test.** `writes_acknowledged_behind_lost_record.py`, and
  `LostRecordTest.ExpectedFailureNoWriteIsAcknowledgedBeforeTheReplayFindsTheLoss`.
