# The verification that `status` advised for a damaged hold was refused on a drill

- **Found by** an independent model tester of the operator's tools.
- **Cause.** The advice had only the hold's plain name. A drill needs `--array-id`, and a user who did not create the hold needs its qualified name.
- **Fix.** The advice has both. **Cost.** None.
- **Test.** `test_the_advised_verification_of_a_damaged_hold_works_on_a_drill`.
- **Open.** With `[restore_source]` in the file, the command is still refused: it requires the hold in that bucket, so that an [empty
  backup](empty-backup-verified-from-production.md) cannot pass. No fix has been tried.
  `test_the_advised_verification_of_a_damaged_hold_works_on_a_drill_from_another_bucket` is an expected failure.
