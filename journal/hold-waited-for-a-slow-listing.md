# A hold waited for a drive's slow listing

**Found by** an independent model tester of the operator's tools, by reading the code.

**Symptom.** One absent object could keep a hold pending under `healthy` for up to 83 minutes, and so block `volume delete`.

**Cause.** The owner saw the absence, but only the drive's own listing started a repair.

**Fix.** The owner reports such segments to their drives.

**Cost.** Up to 4 segments are verified in each attempt.

**Test.** `test_a_hold_repairs_an_absent_strip_before_its_drive_lists_it`.
