# The copy after a restore ignored the refill rate

**Found by** an independent model tester of restore. Drives copied at 7 MiB/s with a limit of 1 MiB/s.

**Cause.** A suspect strip without a local copy had size 0 for the pacer and for the limit on bytes in flight.

**Fix.** It has the size that the live set gives.

**Cost.** The copy takes as long as a refill.

**Test.** `tests/reproductions/restore/restore_copy_ignores_refill_rate.py`,
`Refill.StripsWithoutAnyCopyAreRebuiltAtTheRefillRate`.
