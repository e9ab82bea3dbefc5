# Running controllers hid old log devices

- **Found by** an independent model tester of takeover.
- **Symptom.** A drive group restarted on old copies under running controllers. Acknowledged writes vanished under `healthy`.
- **Cause.** The owner sent its root to each drive that reconnected, which made the devices match the bucket. It then closed,
  and forgot what it had committed.
- **Fix.** An owner sends a root to a restarted drive only after 4 members have answered. Each controller remembers the last
  root and record of its shards, and the verdict asks both controllers. Every second, they store each group's latest change on
  the drives of all groups. A refusal stores its evidence there before it is reported. Current devices satisfy that evidence.
- **Cost.** One small request per second, controller and drive, and at most one more superblock write per second. Not measured.
- **Failed attempt.** Recording progress after a forced start made old devices outdate the current ones.
- **Tests.** `OldLogTest.EitherRunningControllerRefusesTheDriveGroupDurably`, `AnotherDriveGroupRevealsUnflushedWrites`,
  `running_owner_hides_old_logs.py`.
