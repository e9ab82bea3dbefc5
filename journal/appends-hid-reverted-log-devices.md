# Appends hid reverted log devices

- **Found by** an independent model tester. Only the title of that report remained, and a directed schedule found the case again.
- **Symptom.** Acknowledged writes were lost under `healthy`.
- **Trigger.** One shard has no owner, while 4 drives of its drive group restart on old log devices with unchanged disk ids, two at a time.
  Another shard admits them and appends.
- **Cause.** A [watermark](partly-reverted-drive-group.md) was compared with the device's head, which those appends advance. The new process's
  watermark then also replaced it. So did that of an ordinary restart before the reversion.
- **Fix.** Each log records where each process stopped writing to it, and a watermark is compared with the end of its own process. A drive keeps
  a replaced watermark for as long as a root names its member.
- **Rejected.** The position at which the running process began is hidden by one more restart. Never replacing a watermark that a root needs
  leaves the other shards without one. A mark that the other drives set misses a process that runs for under a second.
- **Limits.** Both fields need feature version 2. With 14 replaced watermarks in use, further members get none. A process that the history has
  dropped counts as reverted, so that error costs a command, never data.
- **Cost.** The superblock was nearly full, so it keeps 96 progress entries instead of 112. The largest array has 96.
- **Tests.** In `OldLogTest`, the three `...HideRevertedDevices`, and `CurrentDevicesAreAcceptedAfterMoreRestartsThanTheirHistoryHolds`.
