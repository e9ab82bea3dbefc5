# A full catalog broke holds and NBD clients without a warning

**Found by** an independent model tester of administration. With 1,000 volumes granted to 490 hosts, `status` was silent,
`array hold` failed, and NBD called an existing volume unknown.

**Cause.** All edits shared one limit, which no health check watched. NBD reported every failure to store a generation as an
unknown export, and one oversized edit failed its whole batch.

**Fix.** Volumes, hosts and grants stop at 1,920 KiB, which leaves 124 KiB for holds, drives and generations. `status` warns
from 90%. A batch that does not fit is halved, and NBD reports a policy error. The limit itself remains, as the catalog is
one root.

**Cost.** 6% less room for volumes, hosts and grants. Each such edit and each status encodes the catalog once more; not
measured.

**Tests.** `CatalogEditsTest.FullCatalogRefusesOnlyGrowth`, and
`tests/reproductions/admin/catalog_fills_within_documented_limits.py`.

## One budget with the event log

The event log was written with 128 KiB reserved in the same space. That put the limit for everything else at 1,916 KiB, below
what release 0.5 admits: such a catalog could not have stored a new NBD generation.

| Option | Result |
|---|---|
| Lower the provisioned limit to 1,792 KiB | Existing catalogs are above it. |
| A fixed event log of 64 KiB | Halves the changes that a bucket outage allows, on every array. |
| Let events use all free space | A long outage would take the room for a failover's grants. |
| **48 KiB, plus half of the unprovisioned space, up to 160 KiB** | Chosen. Sessions keep at least 48 KiB, and 28 KiB remain for deletions. |

A first version let any update grow the catalog by 8 bytes, for counters. Ageing 2,048 deleted volumes adds 2 KiB, so the check
counts entries instead. If sessions fill the catalog, a change runs and its event waits in memory, since only a change can make room.
Tests: `EventLogTest.Full*`.
