# One lost sector made a volume impossible to export

- **Found by** an independent model tester.
- **Cause.** The export rightly refuses to write zeros for lost data, but had no way to proceed.
- **Fix.** `--skip-lost-sectors` writes zeros and lists the ranges. Missing objects remain an error.
- **Cost.** None.
- **Test.** `test_a_block_with_lost_sectors_is_not_exported_as_zeros`.
