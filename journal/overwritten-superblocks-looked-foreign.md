# A log with two overwritten superblocks was refused as foreign data

- **Found by** an independent model tester, as a lead.
- **Symptom.** A drive outside drive group 0 exited, although its roots and fragments were intact.
- **Cause.** Only the catalog's region lies in the first 128 KiB, where the drive looked for its magic string.
- **Fix.** If that region is all zeros and a shard region has a root, the superblock is rebuilt.
- **Cost.** A former log device on which another program has written only the first 8 KiB, without a partition table, is taken for
  a damaged log, as in drive group 0.
- **Test.** `LogRecoveryTest.OverwrittenSuperblocksAreRebuiltOnADeviceWithoutTheCatalog`.

Release 0.6 [addresses the remaining case](drive-checks-without-inference.md).
