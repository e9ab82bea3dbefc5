# `drive replace` never ended if the replacement restarted between two polls

- **Found by** an independent model tester, as a lead.
- **Symptom.** The command kept waiting for the replacement although the array was healthy.
- **Cause.** Only the first process on a blank device reports `has_started_blank`.
- **Fix.** A controller keeps that flag while the log id stays the same.
- **Cost.** None. If the controller restarts between the same two polls, the command still waits until it is interrupted.
- **Test.** `test_replacement_that_restarts_between_two_polls_is_recognized`.
