# A hold waited for a lost segment without saying so

**Found by** an independent model tester of the fixes to restore. `array hold` timed out, `status` did not name the
hold, and the advised `volume delete` was refused.

**Cause.** The new wait for a whole root also waited for lost strips.

**Fix.** Such a hold is refused at once, and names the volumes. `status` names a hold that waits for strips.

**Cost.** No volume can be held until the lost range is put back, overwritten or deleted.

**Test.** `tests/reproductions/restore/lost_segment_blocks_every_hold.py`.

Activating the hold without those segments was rejected: a loss can be temporary, and the hold would then lack data that
the array has.
