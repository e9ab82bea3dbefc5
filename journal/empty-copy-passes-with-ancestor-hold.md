# `verify --bucket-only --hold nightly` passed a backup that had no object of the production array

**Found by** an independent model tester of restore.

**Symptom.** The production array was a promoted drill, or two restores away from the last array that was backed up, and its first copy
transferred nothing. The verification passed on the ancestor's old hold.

**Cause.** `record_hold` recorded the hold only for the array and its direct source, and for no drill's source. `check_is_last_hold` compared the
ancestor's old hold with the ancestor's old record.

**Fix.** The hold is also recorded under the first array of the chain of restores, which `status` now reports as `restore.origin_array_id`.
The verification reads that record too.

**Cost.** After a drill's hold of the same name, the verification of an earlier production hold needs its qualified name. The status
message between the controllers has a new field.

**Test.** `restore/empty_copy_passes_with_ancestor_hold.py`, also with `--drill`.
