# `drive replace` never ended if the replacement restarted between two polls

- **Found by** an independent model tester, as a lead.
- **Symptom.** The command kept waiting for the replacement although the array was healthy.
- **Cause.** Only the first process on a blank device reports `has_started_blank`.
- **Fix.** A controller keeps that flag while the log id stays the same.
- **Second fix.** That flag was lost if the controller restarted too. Corruption now keeps the high 16 bits of the log id, so other
  bits there show a replacement. A stored flag would not do, as every device was blank once.
- **Cost.** An id that corruption chooses has 47 random bits instead of 63. The command still needs the flag if the controller had never
  seen the old drive, and in about 3 of 65,536 replacements, whose bits are equal or 0.
- **Test.** `test_replacement_that_restarts_between_two_polls_is_recognized`.
- **Expected failure.** `test_replacement_is_recognized_if_it_and_the_controllers_restart_between_two_polls`, for a drive that the controller had
  never seen.

Release 0.6 [addresses the remaining case](drive-checks-without-inference.md).
