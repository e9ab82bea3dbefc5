# A client without a grant stopped all large NVMe writes

**Found by** an independent model tester. An unregistered client sent 1 MiB write commands for absent namespaces, and never sent their data.

**Cause.** A command was charged to the worker's memory before any check of its namespace, and any byte on the connection counted as progress.

**Fix.** `authorize_transfer` precedes every request for data. An I/O command needs a visible namespace, in a confirmed catalog if the cached one lacks it.
Other commands may transfer at most a capsule's size.

That limit was not enough: a second independent model tester filled the budget with 64 KiB Fabrics commands on 128 queues, because each value of
the namespace field had its own account. Admin and Fabrics commands with data now share one account, which gets about half of a budget at most.

**Cost.** None for a visible namespace. A client with a grant can still hold memory by sending other commands meanwhile.

**Tests.** `NvmeIoTest.NoDataIsRequestedForANamespaceThatTheHostDoesNotSee` and `FabricsCommandsWithoutTheirDataDelayNoLargeWrite`.
