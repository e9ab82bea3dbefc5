# `--hold NAME` selected the hold of another array

**Found by:** an independent model tester of the operator's tools, as a lead.

**Symptom:** A bucket has two arrays, and lacks the hold `nightly` of one. `array restore --hold nightly` restored the other.
Also, `status` advised `verify --hold` for a hold without roots, and that command denied that the hold exists.

**Cause:** The selection skipped each array without a held catalog of that name.

**Fix:** A plain name needs `--array-id` if a skipped array lists that hold, or has served and is neither a drill nor related to
the selected one by a restore. If no array has the held catalog, the error says that the hold can restore no volume.

**Cost:** Scripts for a bucket with several arrays need `--array-id` or the qualified name.

**Test:** `tests/cluster/test_hold_selection.py`.
