# A failed catalog change was applied after its reversal

**Found by** an independent model tester of administration. Four drives were paused during `host grant`, which failed. `host
list` showed no grant and `host revoke` succeeded, and 3 s later the host had the grant.

**Cause.** A commit outlives its caller's timeout, and reads did not wait for it. An update that changed nothing in the old
catalog succeeded at once. A follower's update could also reach the leader after the follower had reported its failure.

**Fix.** Each update holds a lock on the leader from its read to the end of its commit. Reads wait for the current holder,
and the leader refuses an update whose lock has expired. Safety does not depend on the length of that timeout, because one
thread decides both.

A request could also wait in a paused controller's socket until its client had timed out. The admin port now discards a change
whose client has closed the connection. If the network delivers the request long before the close, the array cannot tell.

**Cost.** A catalog read, and so a client's handshake, waits for a commit in progress, and for up to twice
`array.failure_timeout` if the follower stops during an update. The messages between controllers changed. Latency is not
measured.

**Tests.** `CatalogOrderTest` in the simulator, and `tests/reproductions/admin/failed_change_applies_after_list.py`.
