# `adopt-bucket` succeeded although nothing could fill the bucket

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With every local disk empty, the command said that the drives upload their strips. So it did after a stop of
  the drives before the controllers, which leaves segments only in the old bucket. Reads then gave I/O errors.
- **Cause.** It did not look at the local disks.
- **Fix.** It waits up to 10 s until every shard has sent its live set and at most 2 drives per drive group lack strips. Otherwise
  it refuses, unless forced.
- **Follow-up.** A second tester showed that strips which failed the check after a restart still counted as present, as did all those of a drive
  without live sets. Each drive now reports whether its disk is complete (`adopt_bucket_accepts_damaged_disks.py`). Damage to unchecked strips shows
  only when they are uploaded, so the old bucket is needed until the array is `healthy`.
- **Failed attempt.** Also waiting for that check refused a healthy array with a low refill rate, which paces it.
- **Cost.** An array that takes longer to read its manifests needs the command again.
- **Test.** `test_empty_bucket_is_not_adopted_if_the_local_disks_cannot_fill_it`.
