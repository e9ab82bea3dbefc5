# A restore skipped two checks of `array create`

- **Found by** an independent model tester, by reading.
- **Symptom.** A restore accepted a bucket that denies an operation or expires objects. Its array could accept the source's tokens over plain HTTP.
- **Cause.** Both checks were only on the path of `array create`.
- **Fix.** Both commands test the bucket, and the formatter checks admin TLS. Encryption still follows the source.
- **Tests.** `BucketSelectionTest.RestoreNeedsAdminTlsUnlessPlaintextIsAllowed` and `test_array_is_not_restored_without_a_permission`.
- **Cost.** Four requests. The file of an array without admin TLS needs `admin.allow_plaintext = true` for a restore.
