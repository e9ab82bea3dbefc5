# Verification ignored a lost block map

Found by an independent model tester of restore.

**Symptom.** After a restore with `--accept-data-loss`, `array verify` exited with 0 although every read of a volume failed.

**Cause.** `summarize_redundancy` did not look at `lost_map_volume_limit`.

**Fix.** Such volumes are in `unreadable_volumes`, and fail the verification until they are deleted.

**Cost.** None.

**Test.** `tests/reproductions/restore/verify_passes_with_lost_map.py`.
