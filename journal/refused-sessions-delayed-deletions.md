# On a full catalog, refused NBD clients delayed deletions

**Found by** an independent model tester. With 800 clients that retried, `volume delete --purge` took 13 to 17 s or failed.

**Cause.** The size is checked at the commit, and a batch that does not fit is halved, so each refusal cost two copies of a 2 MB catalog.

**Fix.** After one refusal, a controller refuses the other new sessions of that catalog version, in the handshake and in the updates that are
already queued. A first attempt only serialized later handshakes, and the first burst still delayed a deletion by 11.5 s. Computing the size in each handshake would have cost a worker milliseconds.

**Cost.** None until the catalog is full. **Test.** `NbdNegotiationTest.FullCatalogGetsOneUpdateForNewSessionsPerVersion`.
