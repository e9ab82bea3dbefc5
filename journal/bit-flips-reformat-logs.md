# One flipped bit made a drive reformat its log

- **Found by** an independent model tester.
- **Symptom.** After a power cut, three drives with one flipped bit each destroyed every unflushed write of their drive group,
  although each record had enough intact fragments.
- **Cause.** A damaged log must not testify that a record is absent, and the only way to say so was to be blank.
- **Fix.** The drive takes a new log id, which ends its membership, and keeps its roots and intact fragments until they are
  flushed. If too few undamaged devices remain, takeover lets a damaged one stand for its former id. It then ends the log only
  at a record that 4 undamaged members lack, or when the operator forces it.
- **Lost metadata.** The superblock stores the array id, so a device without any root keeps its fragments. Each shard region stores
  the ring's key and size, so two damaged superblocks are rebuilt by a scan of the ring. Taking the key from the ring was rejected,
  because client data can imitate a header. The rebuilt log looks full until its next flush.
- **Limits.** With 4 or more damaged devices the operator must always force it. A device is reformatted if both superblocks and
  every shard region are damaged, or if it still has regions of an earlier format. Zeroed superblocks are the documented way to wipe one.
- **Cost.** Two fields of format version 3. A damaged log keeps its space until the next flush.
- **Tests.** `bit_flips_reformat_log_devices.py`, `RecoveryPlanTest.UsesTheFragmentsOfDamagedLogsButNotTheirLackOfARecord`, and
  the `LogRecoveryTest`s on damage, which used to expect a blank device.
