# A release freed nothing in a bucket at its quota

**Found by** a model reviewer, by reading the code.

**Symptom.** While every PUT was refused, `array release` succeeded and the hold's strips stayed.

**Cause.** Each sweep of orphans waited for the upload of a new root.

**Fix.** After 3 s, the sweep reads the newest root copy in the bucket, and deletes the orphans that this copy omits too and that are below its
segment floor.

**Cost.** Such a sweep reads one root copy and its footers, and is repeated once uploads work.

**Test.** `test_a_release_frees_space_in_a_bucket_at_its_quota`.
