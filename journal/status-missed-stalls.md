# `status` missed stalls, or blamed the wrong part

**Found by** independent model testers, and the project's own check of the guarantees (the last row).

| Symptom | Cause | Fix |
|---|---|---|
| `healthy` while a volume acknowledged nothing | No check looked at requests | Each owner reports how long its writes have made no progress, the age of its oldest read, and what they wait for. Over 2 s is `stalled`. |
| A running drive was "down", with the advice to replace it, or "joining" | Only one controller's connections counted | `status` names the controller that does not reach it |
| A controller that was cut off advised deleting the root copies | It took its successor's copies for a clone's | That advice needs an owner with 5 live members |
| `degraded` for 5 s after a takeover with full logs and no bucket | The age of unflushed records restarted at takeover | Inherited records are overdue at once |

**Cost.** Two clock reads per request; not measured.

**Tests.** `ProgressTest.HungLogDevicesAreAStallAndMoveNoShard`, and in `HealthTest`, `DriveThatOnlyThePeerReachesIsNotReportedAsDown` and
`WritesThatWaitAfterATakeoverAreAStallAtOnce`.
