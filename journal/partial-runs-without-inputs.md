# A lost footer stopped a restored shard's collection

**Found by** an independent model tester of restore. Space was never reclaimed, under `healthy`.

**Cause.** The restore dropped the inputs of an unfinished pass, and kept its partial runs.

**Fix.** It drops those too. Look-ups ignore them, so no data is lost.

**Cost.** None.

**Test.** `tests/reproductions/restore/lost_footer_during_pass_stops_collection.py`.
