# A controller behind an MTU black hole kept its shards

**Found by** independent model testers of client histories and of the control plane, in three forms.

| Trigger | Symptom |
|---|---|
| A busy controller's links to one drive group drop packets of over 1500 bytes | Those volumes stalled for the whole fault, under `healthy` |
| A controller gets its shards back while all its links to the drives do | Its volumes stalled, and then all others, as the logs filled |
| A controller cannot open new connections, and its peer is drained | It never acquired the shards |

**Cause.** Fitness counted only the control thread's connections, which carry small heartbeats. A worker's connection timed out, but
counted as working again after its next small heartbeat. The workers' lateness was ignored under load and during a replay.

**Fix.** A connection to a drive counts only once it has echoed 10 KiB. A controller reaches a drive only if all of its threads that use
the drive do, whatever the load. Fitness, [placement](stalled-drive-group.md) and `status` all read that one set. In the first form the longest stall
was 2.3 s.

The first version of the fix left out the connections with which background threads read an inherited log. A tester of the fix found that.

**Cost.** 10 KiB in each direction per new connection. The presence and status messages have changed.

**Tests.** In `tests/reproductions`: `busy_controller_keeps_stalled_shards.py`, `mtu_black_hole_after_failback.py`,
`owner_that_cannot_read_inherited_log_keeps_shards.py` and `controller_without_new_connections_keeps_shards.py`. The simulator's random schedules drop large packets too.
