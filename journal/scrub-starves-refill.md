# Scrub starved refill

**Found by:** an independent model tester of the storage engine.

**Symptom:** With a short `drive.scrub_interval` and a low `drive.refill_max_rate`, a refill made no progress.

**Cause:** Suspect strips always came first, and shared the rate with missing ones.

**Fix:** The scheduler takes them in turn.

**Cost:** During a refill, suspects get half of the rate.

**Test:** `tests/reproductions/store/scrub_starves_refill.py`.

**Failed attempts:** None.
