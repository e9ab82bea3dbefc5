# `drive replace` took the old drive for its replacement

- **Found by** two independent model testers, of the core and of the operator's tools.
- **Symptom.** A drive was paused, the controllers restarted, and the drive resumed during `drive replace`. The command printed "is replaced
  and refilled", although nothing was replaced.
- **Cause.** A controller that has never seen a drive reports the log id 0, and `has_started_blank` stays true for the life of the process
  that formatted the device.
- **Fix.** Heartbeats carry the drive's uptime. The command takes a process that is older than itself for the old drive.
- **Cost.** One more field in each heartbeat. The mistake remains possible for a paused VM whose clock has run for less time since its
  drive was formatted than the command has.
- **Test.** `tests/reproductions/takeover/replace_reports_old_drive_as_replaced.py`.
- **Expected failure.** `test_a_newly_formatted_drive_whose_clock_was_paused_is_no_replacement`. `SIGSTOP` stops no clock, so a proxy subtracts the
  pause from the reported uptime. Without that subtraction the command keeps waiting. No fix has been tried.
