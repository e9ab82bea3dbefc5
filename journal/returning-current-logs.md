# A refused drive group was accepted with 3 current devices

- **Found by** an independent model tester of the verdict on old log devices.
- **Symptom.** The operator put the current devices back one at a time. After the third, the array served, and lost writes.
- **Cause.** The stored evidence is one record per drive group. Two current devices satisfied it.
- **Fix.** Only the devices of the first refusal store its entry. The refusal lasts while more than 2 of them are in use.
- **Cost.** If 3 or more current devices were among the refused ones, the operator must force the takeover.
- **Tests.** `returning_current_logs_loses_writes.py`, `OldLogTest.RefusalLastsUntilAtMostTwoOldDevicesRemain`.
