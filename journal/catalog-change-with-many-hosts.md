# Catalog changes stalled a worker that had many NVMe hosts

**Found by** an independent model tester of the client protocols. With 8,000 volumes and 1,000 idle hosts, a series of grants
made a healthy controller yield.

**Cause.** For each catalog version, every association examined every volume.

**Fix.** An association examines only its host's grants, whose total the catalog's size bounds. An unregistered loopback host
still examines every volume, as it sees them all.

**Cost.** None.

**Tests.** `tests/reproductions/clients/grants_with_many_hosts_depose_controller.py`.
