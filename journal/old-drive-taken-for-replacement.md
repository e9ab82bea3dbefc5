# `drive replace` took the old drive for its replacement

- **Found by** two independent model testers, of the core and of the operator's tools.
- **Symptom.** A drive was paused, the controllers restarted, and the drive resumed during `drive replace`. The command printed "is replaced
  and refilled", although nothing was replaced.
- **Cause.** A controller that has never seen a drive reports the log id 0, and `has_started_blank` stays true for the life of the process
  that formatted the device.
- **Fix.** Heartbeats carry the drive's uptime. The command takes a process that is older than itself for the old drive.
- **Cost.** One more field in each heartbeat.
- **Test.** `tests/reproductions/takeover/replace_reports_old_drive_as_replaced.py`.

## A paused VM that had only just been formatted

- **Cause.** Its clock had stopped, so its uptime was less than the command's.
- **Fix.** Heartbeats also carry the first view that an active controller sent to the process. A restart of either controller begins a new view.
  If the old device is unknown, the command takes a process that knew an earlier view than the command's first for the old drive.
- **Cost.** One more field in each heartbeat, and two in the status. If the first controller to reach a real replacement still
  reports such an earlier view, the command keeps waiting. An independent model tester showed this, in the expected failure
  `replace_waits_after_deposed_controller_resumes.py`. The fix stays, because a false success is worse than a wait that can be interrupted.
- **What remains.** The view is unchanged if the controller never reached the old drive, and no controller has restarted since that drive started.
  This case is from reading, and has no test.
- **Test.** `test_a_newly_formatted_drive_whose_clock_was_paused_is_no_replacement`. `SIGSTOP` stops no clock, so a proxy subtracts the
  pause from the reported uptime.
