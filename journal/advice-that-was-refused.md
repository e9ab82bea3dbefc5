# Two pieces of advice could not be followed

**Found by** an independent model tester.

| Advice | Cause | Fix | Test |
|---|---|---|---|
| `status` advised `drive replace` for a slow drive, and the command was refused. | That advice ignored `replacement_obstacle`. | It is given only without an obstacle. | `HealthTest.ReplacementOfASlowDriveIsAdvisedOnlyIfItIsAccepted` |
| `array upgrade check` advised starting a drive with 0.5 after a later release had converted its log device. | It took a refused drive for a stopped one. | A drive that is refused for this release's protocol version is ready. | `test_drive_that_already_runs_this_release_is_ready` |

**Cost.** None.
