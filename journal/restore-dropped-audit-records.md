# A restore of a hold dropped the later audit records

- **Found by** an independent model tester. The restored array lacked the record of the purge that had made the restore necessary, and then
  released its source.
- **Cause.** It took the event log of the restore point's catalog.
- **Fix.** It takes that of the source's newest catalog. If the result would exceed the catalog's size, it keeps the archived batches.
- **Limit.** The events of an earlier replacement of the source stay under that array's prefix.
- **Test.** `RestoredCredentialsTest.AuditRecordsAfterTheRestorePointAreKept`.
