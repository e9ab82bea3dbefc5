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
- **Tests.** `tests/simulation/lost_record_test.cpp` and `lost_record_cannot_be_forced.py`.

## After a restart of the drives, and with many lost records

The later writes were still dropped if the drives had restarted, or if over 1,024 records or about 250 runs of them were lost.

- **Cause.** One checksum covered a fragment's header and data, so a starting drive could trust no part of a damaged one. The plan also
  ignored the header of a single intact fragment. The replacements were sent in one append, and each run took two of the root's ranges.
- **Fix.** Two unused bytes of the fragment hold a checksum of the record's header, and a fence reports the intact headers of lost fragments.
  A forced plan continues beyond a lost record whose header is known, if an intact record follows. Replacements are sent in batches. If the
  root has too few ranges, the shortest runs of intact records between lost ones are copied to the new epoch.
- **Rejected.** Indexing damaged fragments at start-up, as a running drive has them. A drive could then be readmitted as complete.
- **Cost.** One CRC32C of 64 bytes per encoding of a record, and a field in the fence's reply. The damaged fragments of older releases give no header.
- **Open: every header is destroyed.** Take two runs that differ only in the lost write: it goes to sector 0 in one, and to sector 100 in the
  other. After damage has overwritten its fragments and the drives have restarted, all devices are identical. A state that keeps the later writes
  must then either return older data beside newer, which the volume never held, or fail every sector of the shard that they do not cover.
  The log therefore ends before the record, which is a state that the volumes did hold.
- **Open: full logs.** If the replacements and copies do not fit, the log also ends before the first lost record. Waiting for room would need a
  flush, which cannot pass that record. Replacements can already use the log's reserve. Three changes were built, run on the test's 1,900 runs
  of lost records, and removed:
  - A limit of 4,000 ranges in place of 500, so that nothing is copied. The shard served no read afterwards. 3,800 ranges of 16 bytes exceed
    the 28 KiB that the log device's layout gives a root.
  - A limit of 1,700. The test's later write survived, because fewer records were copied. That only moves the threshold, and leaves 1,472 bytes
    for the rest of the root and the ranges of later takeovers. The drives refuse a larger root, so the shard could stay offline.
    From 512 ranges on, the shard also has full backpressure until its next flush.
  - Lost-write records, which have no payload, in place of the copies. The test's last write survived, but the intact records between lost ones
    were destroyed: `WritesBetweenManyRunsOfLostRecordsAreKept` failed with I/O errors on acknowledged sectors. As a fallback after a refusal
    it was not built: by then the copies have filled the logs.
- **Tests.** `LostRecordTest`, whose two `ExpectedFailure*` tests show the open cases, `lost_record_cannot_be_forced.py --restart`, and
  `LogRecoveryTest.ReportsOnlyTheIntactHeadersOfFragmentsThatCorruptionHasDestroyed`.
