# An expansion was refused after drives were renamed

**Found by:** an independent model tester of the operator's tools.

**Symptom:** Seconds after the documented renaming, `array expand` said "list new drives last".

**Cause:** The catalog has a drive's old name until the drive has announced itself and the leader has stored that.

**Fix:** The name in the controller's own file is accepted too, unless the catalog has it at another index.

**Cost:** None. Drives that exchange their names must still announce themselves first.

**Test:** `test_expansion_accepts_a_new_name_that_the_catalog_lacks`, which keeps the renamed drive stopped.
