# Drives whose uploads hung were never bypassed

**Found by:** an independent model tester of client histories.

**Symptom:** Links to the bucket dropped packets over 1,500 bytes. All volumes stalled for 12 s in each half minute.

**Cause:** Only a failing probe makes a drive give up its uploads, and the probe was empty.

**Fix:** While an upload has been unanswered for 400 ms, the PUT probe carries 16 KiB, until one such probe or an upload
succeeds.

**Cost:** One more object of 16 KiB per node.

**Test:** `tests/reproductions/history/hung_uploads_are_never_bypassed.py`.

**Failed attempts:** None.
