# A large `host grant` failed a controller over

**Found by** an independent model tester of administration. Granting 8,192 volumes to five hosts in a row reset all clients
of a controller.

**Cause.** The edit searched all volumes and all grants for each name, which blocked the thread that sends heartbeats for 0.4
to 0.8 s.

**Fix.** It indexes the volumes by name once, and passes over the grants once.

**Cost.** None.

**Tests.** `tests/reproductions/admin/bulk_grant_closes_client_connections.py`.
