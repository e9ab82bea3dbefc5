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
