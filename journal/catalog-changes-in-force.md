# A catalog change returns once it is in force

**Problem.** Only revocations and deletions waited for anything after their commit. With 0.3 s of packet loss on the controllers' link, the
follower kept [a rolled-back branch](write-after-rollback-was-lost.md) and [a removed secret](removed-secret-still-wrote.md) after the command
had returned. Resizes, limits, `host set`, undeletions and `apply` had the same gap.

**Decision.** `change_and_enforce_catalog` waits until both controllers have announced the version. A controller announces it once its
workers and their client connections have applied it. The leader does not wait for a peer outside its view: such a peer sends no reply, and
closes its clients before it joins. No message or format is new, so a 0.6 peer counts too.

| Option | Why not |
|---|---|
| Wait only for the owners | Connections enforce secrets and exclusivity, and routers enforce limits. |
| Make revocations wait for both controllers too | The owner already refuses the requests of both. Fencing would wait for the failover of a frozen controller that only forwards, which three tests of `test_revocations.py` and `test_access_changes.py` forbid. |
| Wait after every change | Grants and new volumes need no wait, as a controller confirms its catalog before it refuses a request. |

**Cost.** Such a command takes one more fetch of the catalog by the follower, and waits for the failover if a controller is silent. Reads and
writes do nothing more.

**Tests.** `test_catalog_enforcement.py` sends each such request while the follower is paused; 7 of 11 return early on 0.6. `CatalogEnforcementTest`.
