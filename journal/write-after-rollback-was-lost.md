# A write after a forced rollback was in neither the volume nor the undo snapshot

**Found by** an independent model tester. Packet loss delayed the follower's catalog, and the rollback returned. The follower then acknowledged a write to the old branch.

**Cause.** The command waited only for the marker of the undo snapshot, which an owner orders without the catalog.

**Fix.** The leader has the owners enforce the rollback before it orders that marker, so every write to the old branch precedes it. The command also
[waits for both controllers](catalog-changes-in-force.md).

**Test.** `CatalogEnforcementTest.UndoSnapshotWaitsUntilTheOwnerHasTheRollback`. **Cost.** One round trip to each owner per rollback.
