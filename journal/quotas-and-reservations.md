# Quotas and reservations

**Problem.** A staging clone filled the pool. Production got `ENOSPC`, and a deleted volume was purged 4.5 s later.

| What a quota counts | Result |
|---|---|
| The blocks that a volume sees | The first guess, as the figure existed. Overwriting a whole clone doubles the space and leaves that figure unchanged. |
| The blocks that only it sees | Falls to 0 with each snapshot. |
| **Each block, for the oldest volume that sees it itself or in a snapshot** | Chosen. The figures add up to the live data, which reservations need too. |

| When it is enforced | Result |
|---|---|
| At admission, counting every write as new | Flush cannot tell new blocks from overwrites, so a database's log would fail far below its quota. |
| Delaying writes until an exact count, as ZFS does | Needs a flush and a scan of the map each time the estimate reaches the quota. Not built. |
| **From the counts that follow each flush** | Chosen. The pool's own limit lags in the same way. A write costs one search of a list that is normally empty. |

Each controller derives that list from the reports of both, with every heartbeat. Reservations end at 80% of the capacity, not at the
85% where the pool is full, so that the lag of other volumes has room. A reserved volume gets no exemption from a full pool, because
collection needs that space. The overshoot at full load is not measured.

**Tests.** `tests/cluster/test_quotas.py`.
