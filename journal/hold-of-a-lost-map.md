# A hold of a lost block map became active

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a restore with `--accept-data-loss` had lost a shard's map, `array hold` exited with 0, and the hold failed its verification.

**Cause.** The owner considered only lost segments and footers of its manifest, which no longer has the runs that the restore dropped.

**Fix.** The hold is `partial` while the shard has a volume from before that restore.

**Cost.** None.

**Test.** `tests/reproductions/restore/hold_of_lost_map_is_active.py`.
