# A root copy's checksum did not cover its version

**Found by:** `RootCopyTest`, when the format version became 3.

**Symptom:** A copy with a flipped bit in its version was accepted.

**Cause:** Version 3 differs from both earlier versions in one bit.

**Fix:** From version 3, the checksum is combined with the version.

**Cost:** None.

**Test:** `RootCopyTest.SurvivesAnyFlippedBitAndDetectsDamageInBothHalves`.

**Failed attempts:** None.
