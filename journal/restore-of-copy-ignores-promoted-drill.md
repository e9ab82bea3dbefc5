# A restore of a backup silently returns the retired source in place of a drill that became production

- Script: restore_of_copy_ignores_promoted_drill.py. No fault is injected: the array only writes during the copy.
- Result: `array restore` exits 0 with the old array's data as "the newest restore point". It does not mention the
  production array, whose verified hold is in the same bucket. A restore of a running source is always a drill.
- Cause: `summarize_array` (src/restore/bucket_discovery.cpp) takes `last_flush_ms` only from `ARRAY/roots/`, not from
  held roots. A busy shard's root copy vanishes during a copy, and an idle one has the source's time, so `is_disposable`
  drops the array. It needs every shard that was written since the drill to be busy during each copy.
- Found by an independent model tester of restore. Open: no fix has been tried. The script is an expected failure.
