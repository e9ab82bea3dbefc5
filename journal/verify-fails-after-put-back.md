# `array verify --quick` named unreadable volumes just after every object had been put back

- **Found by** an independent model tester of the operator's tools. Step 2 of the runbook "Data is unrecoverable" exited with 1 in 4 of 5 runs,
  although every read then succeeded. Step 3 advises overwriting those volumes.
- **Cause.** An owner names a volume until a retry of its failed read succeeds. Retries are 2 s apart, and the verification did not wait for one.
- **Fix.** An owner confirms a verification only once each such volume has been read again since its drives finished, or after 20 s.
- **Failed attempt.** Waiting for a retry since the verification's start still failed 4 of 4 runs, because the manifest is reopened up to 2 s later.
- **Cost.** A verification of an array with failed reads takes one retry longer.
- **Test.** `tests/reproductions/restore/verify_fails_after_put_back.py`.
