# An expansion added drives that reach another bucket

**Found by:** an independent model tester of the operator's tools.

**Symptom:** `array expand` added 7 drives with a wrong `object_store.endpoint`. Only `status` named them afterwards.

**Cause:** The handshake compares only the bucket's name, and a blank drive refused to read the bucket token.

**Fix:** The controller reads its token, and each new drive must then read that one or a later one.

**Cost:** An expansion is refused, after 10 s, unless the controller can list and read the bucket and each new drive can read it.
A copy of the bucket that has the current token passes.

**Test:** `test_expansion_refuses_a_drive_at_another_bucket`.
