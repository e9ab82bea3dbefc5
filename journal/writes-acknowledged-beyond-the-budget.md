# Writes were acknowledged after a third drive had failed

**Found by** the project's own documents, which listed it as a limit. An independent model tester showed it with hung log devices.

**Symptom.** Writes that reached 4 drives were acknowledged for up to 1.85 s after the third failure. With 3 hung log devices that lasted 30 to 60 s, under
`healthy`, and `drive can-stop` approved a fourth drive. With 3 drives that dropped large packets, no timeout ended it.

**Cause.** A record committed on 4 holders while 5 members answered heartbeats.

**Fix.** A record commits only once a fifth member has stored it too, so no timeout is involved. Recovery still needs only 4 holders.
A drive also reports a log device that has completed no write for 2 s, and `status` counts it against the failure budget.

A member whose log is full stands in for the fifth holder, because 3 full logs must not stop the writes. It must answer a
[probe of its device](failed-full-log-device.md) that was sent after the write arrived. Such a write is on 4 members, like every write of earlier versions, and survives the loss of any 2 of them.

**Cost.** The fifth fragment no longer hides a slow drive. A write waits for the slowest of 5, or for a resend after twice the usual latency.
A slightly slow drive then raised p99 by 28% in `SlowDriveTest`, so a drive now comes last at 1.125 times the usual latency instead of twice.
With 2 drives down, it waits for all the others. At 2,000 writes/s on 4 CPUs of an overloaded machine, p50 was 1.2 to 1.8 ms both with and without the
change, in three runs each. At the reference load, the first version let [a paused drive delay writes](paused-drive-delayed-writes.md).

**Tests.** `FailureBudgetTest` in `tests/simulation/takeover_test.cpp`, the mutation `CommitOnFenceQuorum`, and
`tests/reproductions/store/hung_log_devices_count_as_members.py`. `FullLogTest` reads back writes that had only 4 holders.
