# The upgrade of 28 drives started log moves

**Found by:** an independent model tester of upgrades and maintenance.

**Symptom:** An upgraded array reported an expansion, and held writes for each attempted move.

**Cause:** 0.2.0 places logs differently on 4, 6 or 8 drive groups, and moved every log that was elsewhere.

**Fix:** Logs move only in an array that has been expanded.

**Cost:** Such an array keeps the placement of 0.1.0, with more batches per controller.

**Test:** `tests/reproductions/upgrade/upgrade_of_28_drives_moves_logs.py`.

**Failed attempts:** The first fix left `status` with its own copy of the rule, so such an array stayed `degraded`, and the rolling
restart could not run. Another independent model tester of upgrades found that. `status` now counts the leader's targets, and the test
fails on the report alone.
