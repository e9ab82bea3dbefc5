# A removed secret still wrote after the command had returned

**Found by** an independent model tester. Packet loss delayed the follower's catalog, and a connection to it wrote 0.2 s after `host remove-secret`.

**Cause.** The command replied after its commit, and each controller closed the connections in its own time.

**Fix, test and cost.** See [the decision](catalog-changes-in-force.md).
