# `drive replace` reported success when the old drive returned

- **Found by** an independent model tester, as a lead.
- **Cause.** The command waited for any other log id. A controller that started while the drive was down reports the id 0.
- **Fix.** It waits for a process that has started on a blank log device, which `status --json` shows as `has_started_blank`.
- **Follow-up.** That missed [a replacement that restarted](replacement-restarted-unobserved.md).
- **Test.** `test_return_of_the_old_drive_is_no_replacement`.
