# Holds hung while the leader lacked bucket access

**Found by** an independent model tester of restore. `array hold` and `array release` timed out.

**Cause.** The hold service did not use the relay through the follower, as the catalog's root copy does.

**Fix.** It uses that relay.

**Cost.** None.

**Test.** `tests/reproductions/restore/hold_hangs_while_leader_lacks_bucket.py`.
