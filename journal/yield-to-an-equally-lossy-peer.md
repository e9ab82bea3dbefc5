# A controller yielded to a peer with the same packet loss

**Found by** the simulator, when another change moved its timing: 9 of 600 seeds with 30% loss on both controllers.

**Symptom.** A controller reset its clients because it was late 75% of the time, and its peer supposedly 0%.

**Cause.** The peer's lateness came from the one report with the lowest age at its drive. That age omits the report's own delay.

**Fix.** The highest lateness in any drive's report counts. Then 0 of 600 seeds failed, and in 100 of 100 a single lossy controller still
yielded within 3 s.

**Cost.** A peer that has recovered counts as late until every drive's report says so.

**Test.** `SlowLinkTest.OutdatedReportOfAnEquallyLossyPeerCausesNoTakeover`.

## On saturated links

With both controllers limited to 20 Mbit/s, every drive's report of the peer was over 1 s old, and 8 of 300 seeds yielded. Each controller now
repeats the last figure that it received. Unless the peer's report shows that it has seen this controller late, the comparison takes 12
heartbeats instead of 4. Then 2 of 300 seeds failed, 19 and 53, in which the report was over 2 s old. We did not make the wait unbounded,
because a controller whose input alone is saturated would then never yield. The test is `SlowLinkTest.ReportThatASaturatedLinkDelaysCausesNoTakeover`.
