# A duplicate controller was reported as a clone

- **Found by** the simulator, in 5 of 100,000 seeds.
- **Symptom.** After a duplicate of a controller had led and stopped, `status` reported a clone, and no object was deleted, for 30 s.
- **Cause.** Both processes wrote the same token in turn, and any two later tokens counted as a clone's.
- **Fix.** A controller stores each serial number on the catalog's drives [before the upload](slow-tokens-admitted-a-clone.md). A later token
  that these drives know is from a process of this array.
- **Cost.** One request to each of those drives per unexpected token.
- **Limit.** A duplicate that reaches none of the catalog's drives that answer the other process still looks like a clone.
- **Test.** `CloneTokenTest.DuplicateControllerIsNotReportedAsAClone`.
- **Expected failure.** `CloneTokenTest.ExpectedFailureDuplicateControllerOnOtherCatalogDrivesIsNotReportedAsAClone` shows the limit. No fix has been
  tried.

Release 0.6 [addresses the remaining case](drive-checks-without-inference.md).
