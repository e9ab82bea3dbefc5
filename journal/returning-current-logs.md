# A refused drive group was accepted with 3 current devices

- **Found by** an independent model tester of the verdict on old log devices.
- **Symptom.** The operator put the current devices back one at a time. After the third, the array served, and lost writes.
- **Cause.** The stored evidence is one record per drive group. Two current devices satisfied it.
- **Fix.** Only the devices of the first refusal store its entry. The refusal lasts while more than 2 of them are in use.
- **Follow-up.** A tester of that fix reverted only 4 devices. The 3 current ones stored the entry, so the refusal outlasted the old
  devices. It is now stored neither on members that still run, nor on the rest of a group whose [watermarks](partly-reverted-drive-group.md)
  identify the old devices.
- **Second follow-up.** If the copies were under 2 s behind, neither told the 3 current devices from the old ones, and the operator had to force
  the takeover. The entry is now also withheld from the one device that has the missing record or root, which leaves 2. Only one device is
  exempt, because each of several copies made at different times can have some missing record (`current_devices_store_refusal.py`).
- **Cost.** If that device is old too, the refusal ends with 3 old devices in use, which leaves a record with 5 holders its 2 fragments.
- **Tests.** `current_log_devices_stay_refused.py`, `returning_current_logs_loses_writes.py`, `OldLogTest.RefusalLastsUntilAtMostTwoOldDevicesRemain`.
