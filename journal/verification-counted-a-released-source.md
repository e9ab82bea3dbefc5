# A verification counted the strips of a source that could be deleted

- **Found by** an independent model tester. `verify --bucket-only --bucket replica` passed for a replica without any strip, because the first
  bucket still had the prefix of the array's source.
- **Cause.** Every ancestor's prefix counted, in every bucket.
- **Fix.** A verification uses a source only if the catalog still needs it, and never for a replica. A restore and an export still take a
  missing strip from there.
- **Test.** `BucketSelectionTest.VerificationCountsNoStripOfASourceThatCanBeDeleted`.
