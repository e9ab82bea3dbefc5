# `adopt-bucket` forced takeovers during an outage

**Found by** an independent model tester of the operator's tools, by reading the code.

**Symptom.** After a power cut with the bucket unreachable, the command succeeded. It skipped the comparison with the root copies, for which
`force-takeover` needs `--accept-data-loss`.

**Cause.** It took "no drive is verified" for "the nodes reach another bucket".

**Fix.** It forces nothing unless a node has read a bucket that is not the array's.

**Cost.** The refusal takes 3 s, so that nodes which have just started can reach their verdict.

**Test.** `test_adopt_bucket_forces_no_takeover_while_the_bucket_is_only_unreachable`.
