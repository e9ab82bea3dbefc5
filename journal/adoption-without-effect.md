# `adopt-bucket` succeeded although 4 drives still reached the old bucket

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** The command exited with 0, and nothing was stored in the new bucket.
- **Cause.** A token that 4 drives read outvotes an empty bucket. The command returned once it had changed the catalog.
- **Fix.** It succeeds only once a drive is verified. After 7 s it fails and names the unverified nodes.
- **Cost.** The array serves without flush until those nodes are corrected.
- **Test.** `adopt_bucket_succeeds_without_effect.py`.
