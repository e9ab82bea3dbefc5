# NVMe registrations took the space of NBD sessions

**Found by** an independent model tester. On a fully provisioned catalog, 1,700 registrations made the array refuse every NBD connection.

**Cause.** Both had only the limit of the whole catalog.

**Fix.** New registrations stop 24 KiB above the provisioning limit. That is half of the event log's reserve, which it needs only in a bucket outage.
The provisioning limit itself would have refused the first registration of a granted host. The commit checks it, because a check in each
edit would copy the catalog per command.

**Cost.** Such a catalog accepts fewer registrations. **Test.** `FullCatalogTest.RegistrationsLeaveRoomForNbdSessions`.
