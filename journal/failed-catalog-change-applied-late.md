# A failed catalog change was applied after its reversal

**Found by** an independent model tester of administration. Four drives were paused during `host grant`, which failed. `host
list` showed no grant and `host revoke` succeeded, and 3 s later the host had the grant.

**Cause.** A commit outlives its caller's timeout, and reads did not wait for it. An update that changed nothing in the old
catalog succeeded at once. A follower's update could also reach the leader after the follower had reported its failure.

**Fix.** Each update holds a lock on the leader from its read to the end of its commit. Reads wait for the current holder,
and the leader refuses an update whose lock has expired. Safety does not depend on the length of that timeout, because one
thread decides both.

A request could also wait in a paused controller's socket until its client had timed out. The admin port now discards a change
whose client has closed the connection.

A proxy can deliver the request long before the close. Commands therefore send the catalog version of the status that they
have just read. The catalog has, for the last 32 changed names, the version of the last admin change, including one that changed
nothing, and an older request is refused. A command that is still running then repeats it. The leader's periodic advance expires
every request after at most 30 s. One version for all names was rejected without a trial: a stream of unrelated changes would
starve a command. A first version had 64 hash buckets, and a model tester starved a command of 400 names that way. 52 of 400 concurrent
grants to one host also failed, so a grant is now named by its host and volume together.

**Cost.** A catalog read, and so a client's handshake, waits for a commit in progress, and for up to twice
`array.failure_timeout` if the follower stops during an update. The messages between controllers changed. Latency is not
measured. The catalog grows by 512 bytes, and a change without effect needs a commit.

**Tests.** `CatalogOrderTest` in the simulator, and `tests/reproductions/admin/failed_change_applies_after_list.py` and
`tests/cluster/test_access_changes.py`.

**What remains.** A request that was abandoned within those 30 s can still apply after a listing or a refused command. The array
receives the same bytes at the same times in these two runs:

1. A command is killed while the network delays its request. Its operator lists the hosts, and the request arrives.
2. A command keeps running behind a link with that delay. A monitor lists the hosts, and the request arrives.

Refusing the first also refuses the second and each of its repetitions, for as long as the monitor polls. A program that omits
`Base-Catalog-Version` gets no protection: its delayed request has the same bytes, at the same time, as a new one.
