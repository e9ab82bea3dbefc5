# A failed log device counted as working while its log was full

- **Found by** the project's own documents.
- **Symptom.** With 3 full logs whose devices all hung, writes that reached the other 4 drives were acknowledged.
- **Cause.** A full drive stood in for the fifth holder by answering an epoch check from memory.
- **Fix.** It answers only after it has rewritten its superblock, which needs no ring space.
- **Cost.** A write that depends on a full drive waits for 2 to 4 sequential writes of its device. A full drive under load
  rewrites its superblock continuously. Not measured.
- **Test.** `FailureBudgetTest.HungLogDeviceThatIsFullDoesNotCountAsWorking`.
