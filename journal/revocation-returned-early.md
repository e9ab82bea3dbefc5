# `host revoke` returned before it was in force

**Found by** independent model testers of administration and of the client protocols. A write that was sent to the follower
after the command had returned was acknowledged, in over half of the trials without any fault.

**Cause.** The command returned at the leader's commit, and the follower fetched the catalog later.

**Fix.** Owners [enforce grants](waiting-requests-after-revocation.md). `host revoke`, `host remove` and `volume delete` send
a request to each affected shard. Its owner answers once it has the catalog, has committed its earlier writes and has
confirmed its epoch. Waiting for the follower's catalog version would not cover one that is cut off but not yet fenced.

**Cost.** These commands wait for a takeover of an affected shard. If it stays offline for 10 failure timeouts they fail,
although the change is stored.

**Tests.** `tests/reproductions/admin/write_is_acknowledged_after_revoke.py` and
`clients/write_accepted_after_revocation.py`.

The first version passed the request through the worker's view gate, which a starting follower does not have yet. A later model
tester found the crash, and `CatalogOrderTest.StartingFollowerEnforcesItsFirstCatalog` covers it.

**After a failed command.** A model reviewer noticed that `host remove` waited only for the shards of the host's remaining
grants. After a revocation or deletion that was stored but not confirmed, it succeeded at once, and a repeated removal or
deletion said that the name did not exist. `host remove` now waits for every shard that has a volume, and both repetitions wait
before they answer. [A later fix](host-remove-waited-for-every-shard.md) narrowed that. The test is
`test_no_later_command_reports_an_unconfirmed_revocation_as_done`.

A shard cannot move to a follower with an older catalog, because the follower first fetches the version in the leader's request:
`test_a_follower_that_missed_a_revocation_enforces_it_when_it_gets_the_shard`.
