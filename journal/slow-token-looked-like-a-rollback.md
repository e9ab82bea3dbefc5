# A slow token upload looked like a rollback

**Found by** an independent model tester of the fixes to the store. One PUT that took 3 s caused an error in the log, and an audit on every drive.

**Cause.** The controller repeated the PUT and went on to the next token, which the original then overwrote.

**Fix.** A verified controller does not repeat the PUT of a token.

**Cost.** A hung one delays that controller's rounds for `object_store.request_timeout`. A PUT that takes effect after that, or from a
controller's start, still causes the audit: it reads the same as a rollback to that token.

**Test.** `test_one_slow_token_upload_is_not_reported_as_a_rollback`.
