# A client without a grant stopped all large NVMe writes

**Found by** an independent model tester. An unregistered client sent 1 MiB write commands for absent namespaces, and never sent their data.

**Cause.** A command was charged to the worker's memory before any check of its namespace, and any byte on the connection counted as progress.

**Fix.** `authorize_transfer` precedes every request for data. An I/O command needs a visible namespace, in a confirmed catalog if the cached one lacks it.
Other commands may transfer at most a capsule's size.

**Cost.** None for a visible namespace. A client with a grant can still hold memory by sending other commands meanwhile.

**Test.** `NvmeIoTest.NoDataIsRequestedForANamespaceThatTheHostDoesNotSee`.
