# A request under a valid grant fails after very many other grants

**Found by** a model developer, as the cost of [a fix](forgotten-grant-revived-a-request.md).

**Symptom.** A request fails if it waits across over 16,384 grant commands, or across a takeover by a controller that missed over
40 KiB of grants while the catalog had no room for more. Nothing wrong is read or written.

**Cause.** The catalog must tell a grant that lasted from one that was revoked and repeated. Without the entry, it refuses.

| Option | Why not (by argument and calculation; none was built) |
|---|---|
| Accept if the entry is gone | That was the earlier bug: a revoked write applies. |
| No limit on the entries in memory | A catalog can hold over 400,000 grants. At about 100 bytes each, every update would copy 40 MB, and every grant command scan it, on the thread that sends heartbeats. |
| Renew the catalog version of waiting requests at each change | A paused controller skips versions, and its clients' requests are those that wait longest. |
| Store all entries | The survivor has only the stored catalog, which is the same for both histories once it is full. An entry takes at least as much as its grant, and released versions already fill 1,920 KiB of the root's 2 MiB. It needs a new layout of the log device. |

**Fix.** Format 4 stores the version in the grant, and has no list. The last row's guess was wrong in two ways. Only a grant that follows
a revocation needs a version, which `Volume::has_revoked_grant` tells even after its host was removed. And one command's grants share a
version, so the versions are run-length encoded: 12 bytes per run, against 4 per grant.

**Tests.** `CatalogEditsTest.RequestStaysValidAcrossOver16384Grants`, `.StoredGrantVersionsInvalidateExactlyTheRequestsOfEndedGrants`,
`.FullCatalogOfVersion3OpensRevokesAndDeletesWithinItsSize`.
