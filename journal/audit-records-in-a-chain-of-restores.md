# A second restore lost the audit records that the first had not copied

- **Found by** an independent model tester.
- **Symptom.** A was restored as B, and B as C before it had copied A's batches. C released A, and `vdarray events` reported missing objects.
- **Cause.** The catalog names one source of batches, and the second restore overwrote it.
- **Fix.** Such arrays stay in `needed_source_ids`, and the archive searches all of those.
- **Tests.** `RestoredCredentialsTest.ArrayWithAuditRecordsThatTheSourceHasNotCopiedIsStillNeeded` and `EventLogTest.RestoredArrayCopiesTheBatchesThatItsSourceHadNotCopied`.
- **Cost.** None.
