# Partitions that hurt both controllers stalled writes

**Found by** independent model testers (the first row), and the project's own documents.

| Partition | Cause of the stall |
|---|---|
| Each controller loses a different pair of drives of one drive group | Only a shard's owner trims its records, so each controller pinned the logs that the other filled |
| Each controller loses 3 or more drives, of different drive groups | Both were ineligible, so neither yielded and no shard moved |
| A takeover needs all 7 drives, and each controller lacks one drive of the array | The controllers compared their totals, which were equal |

**Fix.** The leader's `StallResolver` gives all shards of a stalled drive group to the controller that reaches more of its drives, without a flush and
without resetting clients. If both reach equally many, the shards move once: when the sets differ, or when only one controller's log writes hang. They
move again only to a controller that reaches strictly more, so a shared fault cannot make them flap. A wait for a flush alone moves nothing.
Of two ineligible controllers, the one that reaches more of drive group 0 leads.

**Not fixed.** If each controller lacks 3 drives of the same drive group, its writes stall. For the same 3 drives, no node can tell that from
their failure, where writes must stall. For different ones, a controller would have to relay log traffic for its peer. Smaller changes
were rejected by reasoning, and not built:

| Option | Objection |
|---|---|
| Commit on the 4 reachable drives, while the peer reports a fifth as alive | The report shows neither that the fifth log device works nor that it postdates the write, so writes would be acknowledged beyond the failure budget. The owner also could not trim its records on the other 3 drives, whose logs would fill and stall the peer's shards. |
| Move the shards to one controller | A takeover needs fences on 5 members. With 4, only one may hold a committed record, and 2 fragments are needed. |
| Tunnel the drive connections through the peer | It is safe, but every thread's connections, the drives' admission of nodes by address, and the comparison of what each controller reaches would change. It also needs the peer link. |

**Cost.** One controller carries the whole drive group, and a drain of it waits, until its peer has reached all of its drives for 3 s. That delay doubles with each recurrence.

**Tests.** `ProgressTest` in `tests/simulation/takeover_test.cpp`; `crossed_partition_fills_logs.py` and `partial_partition_fills_logs.py` in
`tests/reproductions`.
