# A forced old catalog reused volume ids

**Found by:** an independent model tester of the operator's tools.

**Symptom:** After `force-takeover` on old log devices of drive group 0, a new volume read the data of a volume that the old catalog
lacked. If the current devices then returned, its writes had overwritten that volume.

**Cause:** `next_volume_id` went back with the catalog, while the other drive groups kept their data.

**Fix:** A forced takeover marks the checkpoint, and the leader that loads it skips a random number of ids.

**Cost:** An array has ids for about 340 forced takeovers of the catalog. The data of a volume that the catalog has lost keeps its space.

**Test:** `forced_old_catalog_reuses_volume_id.py` and `forced_old_catalog_overwrites_volume.py` in `tests/reproductions/upgrade`.

**Failed attempts:** The first fix left `next_hold_id` alone. Another independent model tester showed that a new hold then restored an
earlier hold's data (`forced_old_catalog_reuses_hold_id.py`).
