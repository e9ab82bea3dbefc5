# A restore of a backup silently returned the retired source in place of a drill that became production

**Found by** an independent model tester of restore.

**Symptom.** `array restore` exited with 0 and the old array's data as "the newest restore point". It did not mention the production array,
whose verified hold was in the same bucket. No fault was injected: the array only wrote during the copy.

**Cause.** `summarize_array` took `last_flush_ms` only from `ARRAY/roots/`. A busy shard's root copy vanishes during a copy, and an idle
one has the source's time, so `is_disposable` dropped the array.

**Fix.** A drill's hold counts as a flush if it has a later root than a root copy. The restore then lists both arrays and asks for
`--array-id`. The source's holds do not count: an idle source's hold has a recent time too, and would hide the drill.

**Cost.** An idle drill with such a hold also makes the restore ask for `--array-id`.

**Test.** `restore/restore_of_copy_ignores_promoted_drill.py`.
