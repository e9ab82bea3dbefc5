# A clone of one volume is outside the quota of its volume group

- **Found by** an independent model tester. It is not fixed: each design below was rejected by argument, and none was built.

| Option | Why not |
|---|---|
| The clone joins the volume group | Its snapshots, schedules and rollbacks would include the clone, and a rollback to an earlier snapshot would be refused. |
| The clone counts against that quota | A staging clone would give production `ENOSPC`, which quotas exist to prevent. |
| The clone gets a copy of that quota | Each further clone adds another, so there is still no bound. |

Whoever can clone can also create a volume without a quota. `volume clone --quota` limits the clone.

**Test.** `VolumeDeletionTest.ExpectedFailureCloneOfOneMemberIsLimitedByTheQuotaOfItsVolumeGroup`.
