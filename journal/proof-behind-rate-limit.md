# A limited volume acknowledged no write after a takeover

**Found by** an independent model tester of the client protocols. With 120 MiB outstanding under a limit of 8 MB/s, no write
was acknowledged for 16 s after the owner was killed.

**Cause.** A new epoch needs a [proof](abandoned-write-proof.md). The owner refused the whole backlog at the limited rate,
and each proven write queued behind the rest.

**Fix.** When the owner refuses a piece of a limited flow, the router gives the same result to that association's waiting
writes to the volume. Their token precedes their proof, which is all that safety needs.

**Cost.** One scan of the worker's flows per refused piece of a limited flow with a backlog; not measured.

**Tests.** `ShardRouterTest.OneRefusalReturnsTheBacklogOfALimitedAssociation`, and
`tests/reproductions/clients/limited_volume_stalls_after_takeover.py`.
