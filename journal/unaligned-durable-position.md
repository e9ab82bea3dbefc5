# A log write header with an unaligned durable position ended a drive

- **Found by** a model developer, with `log_device_fuzzer`. It needs a header with a valid checksum, so damage alone does not cause it.
- **Symptom.** The first append after recovery wrote at an unaligned offset, which the simulated device, like direct I/O, refuses.
- **Cause.** After damage, recovery continues at the highest durable position. Only the superblock's was checked for alignment.
- **Fix.** Such a header is malformed. No release writes one, so there is no cost.
- **Test.** `LogRecoveryTest.IgnoresAWriteHeaderWithAnUnalignedDurablePosition`, which aborts without the fix.
