# Without a keep-alive timeout, a write waited for its proof for ever

- **Found by** an independent model reviewer, by reading.
- **Symptom.** A host without a keep-alive timeout that posted no event request got no completion for its first write.
- **Cause.** Only an overdue keep-alive ended the wait.
- **Fix.** Such a write gets Internal Path Error after 15 s without an event request.
- **Test.** `NvmeIoTest.UnprovenWriteGetsAPathErrorWithoutAKeepAliveTimeout`.
- **Cost.** None.
