# A partly reverted drive group was accepted

- **Found by** an independent model tester of the core.
- **Symptom.** After a power cut, 4 or 5 drives of a drive group started on old log devices. Acknowledged writes were lost under `healthy`.
- **Cause.** The stored evidence is the group's latest change, which 2 current devices satisfied. The last records of other shards had one
  fragment, and passed for uncommitted.
- **Fix.** Each drive stores, for each member of its group, the highest log position that the member has reported durable. A device that
  ends before it is old. The group is refused if old and lost devices could complete a write quorum for any shard's next record. A
  watermark counts only while the shard's root names its member, so an old device that was admitted since is not suspected.
- **Follow-up.** The catalog admits an old device at once, and its new watermark erased the evidence for the other shards. A lower position now
  replaces none that a root still needs (`staged_reversion_erases_watermarks.py`).
- **Rejected.** The progress of every shard does not fit in a superblock. In a sum over the shards, later records can hide lost ones.
- **Limit.** A watermark is up to about 2 s behind.
- **Cost.** The watermarks are part of format version 3. A refused drive group is offline until its current devices return or the operator forces it.
- **Tests.** `OldLogTest.PartlyRevertedDriveGroupIsRefusedOnlyUntilItsCurrentDevicesReturn`, `partly_reverted_group_loses_writes.py`.

Release 0.6 [addresses the remaining case](disk-identity.md).
