# A controller that missed `force-takeover` took its shards offline

- **Found by** an independent model tester of the changes to the log. It was a regression of [the check of the last
  commit](evidence-of-a-paused-controller.md).
- **Symptom.** A controller was paused while the operator accepted old log devices. Its shards needed the command again when they
  moved back.
- **Cause.** Only the command itself made a process forget its last commit.
- **Fix.** A leader that has received the command tells a follower that joins, until a session has outlasted the command.
- **Second fix.** The command was still needed again if that leader restarted first. A forced takeover that accepts a loss now stores
  its time in the root, and a controller forgets its last commit if that time is later than in the root under which it committed.
- **Cost.** Format 3 has no room for another field, so data shards use `catalog_change_time_ms`, which was 0 for them.
- **Failed attempt.** The first version reported the command for the life of the process, and trusted a root that recorded it. Either one disabled
  the check for later writes (`earlier_force_disables_commit_check.py`).
- **Tests.** `OldLogTest.ControllerThatMissedAForcedTakeover*`.
