# Four simulator failures that unrelated changes exposed

Any change of message sizes or timing changes every random schedule, so fixed seeds keep finding older bugs. These were traced.

| Failure | Cause | Fix | Rejected |
|---|---|---|---|
| `repair`, with `store.flush_age` of 24 h | The bucket lost an object that only the last restore point needed. Drives repair only live objects, and no new restore point was due for a day. | A completed repair of objects makes one due. | One at every new leader, which would flush at each takeover. |
| `progress`, `--spares --seed 14` | The leader gave a slot to a spare, and two other drives failed within 1 ms. The follower had not seen the assignment, and probably readmitted the evicted drive to regain 5 members: its last root had no vacancy. After a power cut, that made three lost logs. | Only the catalog's log, which orders the assignment, readmits a drive to a vacated slot. | Counting the spare as a lost log in the simulator, which was the first guess and would have hidden it. |
| `live copies`, a fork with beacon uploads of 4 s | The fork watched for 3 s plus one upload duration. A PUT takes effect at any time within its request, so two renewals were 7.4 s apart, and the fork took the original for stopped. | It watches for two durations. | |
| `stability`, a link of 20 Mbit/s | One survey over the saturated link lacked the peer. That ended the failback delay, and the slow controller rejoined 200 ms after yielding. | The peer's absence must last 2 s. | |

The first fix does not help if the bucket loses only objects that are no longer live. The second has no directed test, and the first two seeds
cannot be replayed with their fixes, which change the schedule.

`--spares-with-upgrade --wide --seed 58` stalled after an emptied bucket and a power cut that left three logs of the catalog's drive group blank. It is not fixed.
