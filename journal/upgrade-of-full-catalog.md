# The upgrade of a nearly full catalog blocked all updates

**Found by** an independent model tester of upgrades. After an upgrade from 0.1.0, `volume delete` failed and NBD clients
could open no new generation.

**Cause.** The conversion added the topology, which took the catalog beyond its limit, and each update compared only its
absolute size.

**Fix.** An update that does not grow the stored catalog is always accepted.

**Cost.** None.

**Tests.** `tests/reproductions/upgrade/upgrade_of_full_catalog_blocks_updates.py`.
