# A hold waited for a lost segment without saying so

**Found by** an independent model tester of the fixes to restore. `array hold` timed out, `status` did not name the
hold, and the advised `volume delete` was refused.

**Cause.** The new wait for a whole root also waited for lost strips.

**Fix.** Such a hold is refused at once, and names the volumes. `status` names a hold that waits for strips.

**Cost.** No volume can be held until the lost range is put back, overwritten or deleted.

**Test.** `tests/reproductions/restore/lost_segment_blocks_every_hold.py`.

Activating the hold without those segments was rejected: a loss can be temporary, and the hold would then lack data that
the array has.

## One lost segment blocked the backups of all volumes

That refusal left every other volume without a backup, so it was replaced. An owner now skips only the segments that the drives report
as lost, or a lost footer, and records that in its root. The hold becomes `partial`, never `active`, and the command exits with 1, so
nothing claims that it is whole. **Cost:** a hold of a shard with a lost footer keeps every segment up to its newest footer. The first version kept the whole
epoch, and an independent model tester showed that the bucket then grew without limit (`partial_hold_keeps_later_segments.py`).
**Tests:** `test_a_partial_hold_restores_the_volumes_without_a_lost_segment`, `test_a_hold_with_a_lost_footer_is_partial`.
