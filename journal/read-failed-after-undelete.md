# Reads failed just after an undeletion

**Found by** an independent model tester. With 6,000 volumes, a host's first read got Invalid Namespace in 26 of 30 undeletions, with no fault.

**Cause.** The leader announced the namespace before the follower, which owned it, had the catalog. An owner accepted a volume that it lacked only if its id was new.

**Fix.** An owner defers a request whose catalog is later than its own and whose volume it lacks. The command [waits for both controllers](catalog-changes-in-force.md).

**Test.** `CatalogEnforcementTest.RequestsWaitUntilTheOwnerHasTheUndeletion`. **Cost.** One comparison per request.
