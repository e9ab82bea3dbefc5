# A revoked host's waiting writes were applied after its next grant

**Found by** an independent model tester of the client protocols.

**Symptom.** A volume moved from one host to another and back. The first host's writes, which waited for a rate limit or a
proof, then overwrote the second host's data.

**Cause.** A request was checked against the newest catalog, which did not say when a grant began. A controller can skip the
version without the grant, so cancelling requests at the revocation would not suffice.

**Fix.** The catalog lists its recent grants with their versions. Owners and NVMe queues refuse a request that predates its grant,
and an NBD connection that predates it ends.

**Cost.** Up to 40 KiB of the catalog, which holds the last 1,500 or so grant commands, or 10,000 granted volumes.
A second tester exceeded that while a write waited for its proof, so NVMe queues also mark their commands at each catalog change
(`later_grants_revive_revoked_write.py`). One that is already in a router, behind a limit or an outage, needed [a later fix](forgotten-grant-revived-a-request.md).
A version in each grant would triple their size, which a
full catalog of an earlier release has no room for.

**Tests.** `tests/reproductions/clients/revoked_write_applies_after_new_grant.py`, and
`CatalogEditsTest.OnlyAnInterruptedGrantInvalidatesEarlierRequests`.
