# Old log devices were accepted before the other drive group started

- **Found by** an independent model tester of the verdict on old log devices.
- **Symptom.** Drive group 0 served old data if drive group 1, which held the evidence, started 3 s later.
- **Cause.** A drive that did not answer counted as having no evidence.
- **Fix.** The verdict waits for 3 drives of other groups, of which the failure budget leaves one current.
- **Cost.** After a power cut, drive group 0 stays offline while all other groups are down, unless the takeover is forced.
- **Tests.** `old_logs_accepted_before_other_group_starts.py`, `OldLogTest.VerdictWaitsForAnotherDriveGroup`.
