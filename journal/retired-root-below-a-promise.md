# A late fence kept the records of a moved log

- **Found by** an independent model tester of operations, from the code.
- **Symptom.** A source drive that had missed the last root, and was then fenced with a higher epoch, never freed that shard's log space.
- **Cause.** It rejected the retired root, which has the epoch of the move.
- **Fix.** A drive accepts a data shard's retired root whatever it has promised. It still keeps a root with a higher version.
- **Cost.** None known.
- **Test.** `LogServiceTest.RetiredRootFreesTheRecordsDespiteAHigherPromise`.
