# A repeated `array hold` joined an older pending hold

**Found by** a model tester, by reading the code. After a timeout, the next hold of that name kept the shards that the
first had taken, and so lacked later writes.

**Cause.** Adding a hold was a no-op while one of that name was pending.

**Fix.** The new hold replaces the pending one.

**Cost.** A command that still waits for the first one fails.

**Test.** `test_a_repeated_hold_has_the_writes_since_the_pending_one`.
