# Placement overcorrected when a report of the fills was late

Found by the project's CI, in an intermittent test of unreleased work.

**Symptom.** One volume left the drive groups 84.1% and 80.6% full, against a limit of 3 points.

**Cause.** The bias toward the emptier drive group applied to every segment until the next report. That test writes up to 10% of
the capacity per heartbeat, so a report that is a few heartbeats late turns a difference of two segments into several points the
other way. The unreleased work also preferred the log's drive group, which may have added to the observed failure.

**Fix.** One report biases at most 1% of the capacity, which corrects a quarter of the difference. Later segments are placed by
capacity alone, and a report that repeats the same fills renews nothing.

**Cost.** None measured.

**Tests.** `Pool.DoesNotOvercorrectWhileTheReportedFillsAreStale`, and the unchanged
`test_any_mix_of_volumes_fills_the_drive_groups_evenly`.

## The spread just after a pass

`Pool.SpreadsDataToANewDriveGroupUnderLoad` once required a spread under 3 points at its last instant, where it is 4.85. That instant is
0.2 s after a pass that relocated nothing, and deleted only dead segments: the fills fell from 76.3% each to 70.1%, 65.6% and 64.4%.
Placement cannot know which segments will die together, and only keeping garbage would hide the difference, so the product is unchanged.
The test now requires under 1.5 points before each deletion, when the disks are fullest, and that only a deletion takes the spread above 3.
The original form is `Pool.ExpectedFailureFinalSpreadUnderLoadIsBelowThreePoints`.
