# `adopt-bucket` accepted log devices that were known to be old

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** Run directly after the nodes had started, the command succeeded, and 4 of 8 volumes returned overwritten data under
  `healthy`.
- **Cause.** It checked for old log devices in a status that lagged the verdict, and then did what `force-takeover
  --accept-data-loss` does.
- **Fix.** It waives only the comparison with the bucket. All other evidence, damage and missing drives stop the takeover as
  before.
- **Cost.** `ForceTakeover` has a new member. The command now also waits for the other drive groups.
- **Test.** `adopt_bucket_accepts_old_logs.py`.
