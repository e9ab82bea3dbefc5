# A failed namespace list made Linux 6.1 probe every id

**Found by** an independent model tester, as a regression of [an earlier fix](stale-namespace-pages.md).

**Symptom.** After a scan during a catalog outage, no resize or grant reached the host.

**Cause.** The list of active namespaces failed after 5 s. Linux 6.1 then probes all 2^31 ids in turn, and later scans wait.

**Fix.** After that timeout the list is sent from the association's catalog. It has every namespace that the host has found on that
path. The pages with sizes still fail, and a notice follows the outage.

**Cost.** None known.

**Test.** `NvmeAdminTest.ScanDuringACatalogOutageFailsAndIsRequestedAgain`.
