# A late controller served old log devices

- **Found by** an independent model tester of takeover.
- **Symptom.** A controller that started over 3 s after its peer's refusal served old data, although the bucket answered.
- **Cause.** The comparison's timeout counted from the first takeover, whose time was in the root.
- **Fix.** There is no timeout, and no root is committed [before the verdict](old-logs-compared-per-shard.md).
- **Cost.** A restart of a whole drive group waits for the bucket without a limit.
- **Tests.** `late_controller_serves_old_logs.py`, and the controller restart in `OldLogTest`'s first test.
