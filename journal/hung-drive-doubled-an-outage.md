# A hung drive doubled a bucket outage

**Found by** the simulator. After an outage of 9 s, flush waited another 9 s for one drive whose background thread hung, and writes stalled.

**Cause.** The controller uploads in place of a drive after twice the time that the majority took, and that time included the outage.

**Fix.** It waits at most 3 s longer than the majority.

**Cost.** If uploads of one segment differ by more than that, the controller duplicates the slow ones.

**Test.** `SegmentWrite.HungDriveDoesNotDoubleThePauseOfTheObjectStore`.
