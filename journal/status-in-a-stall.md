# Status and the dashboard stated what they could not know

**Found by** an independent model tester, in a browser, with 3 drives of drive group 0 stopped and both controllers restarted.

| Got | Now |
|---|---|
| The replica had "no restore point". | It is "unknown" while no leader reports it. |
| A sign-in with a named token left a page without any control. | The page shows the cause and the form. |
| Used capacity fell, because it omitted the shards without an owner. | `is_usage_known` is false, and both show "unknown". |
| A stalled array "can still lose 1 controller". | A stall without a drive to spare leaves no budget. |
| A problem blamed both drive groups of a pair, and advised a replacement that was refused. | It refers to each drive's own advice. |
| The banner named 20 idle volumes. | Volumes with waiting requests come first. |

**Not fixed.** Such an outage leaves no stall event, because events are stored in the catalog.

**Cost.** None. **Tests.** `HealthTest.StallBeyondTheBudgetLeavesNoneAndNamesTheWaitingVolumesFirst`, and two in `test_dashboard.py`.
