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
