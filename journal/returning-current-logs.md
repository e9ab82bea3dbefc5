# A refused drive group was accepted with 3 current devices

- **Found by** an independent model tester of the verdict on old log devices.
- **Symptom.** The operator put the current devices back one at a time. After the third, the array served, and lost writes.
- **Cause.** The stored evidence is one record per drive group. Two current devices satisfied it.
- **Fix.** Only the devices of the first refusal store its entry. The refusal lasts while more than 2 of them are in use.
- **Follow-up.** A tester of that fix reverted only 4 devices. The 3 current ones stored the entry, so the refusal outlasted the old
  devices. It is now stored neither on members that still run, nor on the rest of a group whose [watermarks](partly-reverted-drive-group.md)
  identify the old devices.
- **Cost.** If neither tells 3 or more current devices from the old ones, the operator must force the takeover.
  `current_devices_store_refusal.py` expects that failure.
- **Tests.** `current_log_devices_stay_refused.py`, `returning_current_logs_loses_writes.py`, `OldLogTest.RefusalLastsUntilAtMostTwoOldDevicesRemain`.
