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

## The preference for the log's drive group

One report let a shard prefer that drive group for 0.5% of the pool, although the preference aims at a deviation of 0.2 points. It now lasts for
0.2% of that drive group, so a drive group of under 500 segments gets none.

## The spread just after a pass

A pass frees the segments that died together, and they lie on random drive groups. In `Pool.SpreadUnderLoadIsBelowThreePointsJustAfterEachPass`,
a segment is 0.5% of a drive group and a pass frees 64. A pass now predicts the fills that it will leave, and takes further victims on the fuller drive groups.
The table has seeds 1 to 16. About 107 of the relocated segments fill the added drive group.

| Further victims | Highest spread, in points | Seeds above 3 | Relocated segments |
|---|---|---|---|
| None | 3.4 to 5.5 | 16 | |
| None, and deletion batches interleave the drive groups | 3.1 to 5.5 | 16 | 105 to 121 |
| Up to 50% live | 5.7 to 12.8 | 16 | 243 with seed 1 |
| Up to 50% live, interleaved | 1.4 to 2.4 | 0 | 243 with seed 1 |
| Up to 25% live, interleaved, only if the fills were even | 1.7 to 3.8 | 4 | 112 to 165 |
| **Up to 10% live, likewise** | 1.6 to 4.2 | 1 | 108 to 122 |

The third row was worse because the first batch of deletions held the victims of only two drive groups. The fourth has the best spread, and was rejected:
the added drive group came to hold all the garbage, which hid a difference of about 20 points in live data from the rebalancer.
A pass that finds no nearly empty segment can still leave over 3 points until placement corrects them.
