# A verification skipped the segments of a later root

**Found by** a model reviewer, by reading the code. `verify --bucket-only` and `array restore` counted segments as whole without
looking at them.

**Cause.** After a missing strip, the inspection reads the newest root, because a running array may have deleted the segment. It
then reported on that root, but had checked only the first one's segments.

**Fix.** It lists again and checks the added segments, until none of them lacks a strip or the root adds none.

**Cost.** One more listing per change of the root. After 20, the command fails and advises `--hold`.

**Test.** `test_bucket_verification_checks_the_segments_of_a_root_that_arrives_meanwhile`.
