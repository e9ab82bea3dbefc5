# A follower reported the size from before a resize

**Found by:** an independent model tester of hosts.

**Symptom:** `volume resize` succeeded while the peer link dropped packets for 0.5 s. Linux rescanned both paths, shrank the
device again, and failed writes in the new range.

**Cause:** Identify and the log pages used the association's cached catalog. Connect, the range checks of NVMe I/O and NBD
negotiation already confirmed it.

**Fix:** Each page that lists or describes namespaces confirms the catalog first. After 5 s without it, the command fails with a
retryable status, and so do later ones until the catalog returns. A notice then makes the host scan again. An unlimited wait
would make Linux reset a path that it cannot reconnect, although other drive groups may still serve.

**Cost:** One catalog confirmation per page, whose time is not measured. Namespaces cannot be identified during an outage of the
catalog. The ANA log is then sent with the last known namespaces, because hosts need its states.

**Test:** `NvmeAdminTest.PagesIncludeChangesThatTheCachedCatalogLacks` and `ScanDuringACatalogOutageFailsAndIsRequestedAgain`.
