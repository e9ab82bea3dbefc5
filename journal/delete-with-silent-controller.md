# `volume delete` ignored the clients of a silent controller

**Found by** an independent model tester, as a lead from the code. With a client's controller paused, its volume was deleted
without `--force`.

**Cause.** A missing report counted as a report without attachments.

**Fix.** While the other controller has left a request for its report unanswered, and the drives do not show it in standby,
the deletion is refused. A controller that exits closes its connections, so it does not count as silent.

**Cost.** After a controller has gone silent, as when its machine fails, deletions need `--force` until it returns.

**Tests.** `tests/cluster/test_access_changes.py`.
