# Catalog updates through the follower starved

**Found by** an independent model tester of takeover. While NBD clients of the leader kept opening new generations, none
could be opened on the follower.

**Cause.** Updates were optimistic. The follower's took a round trip longer, so it lost every conflict.

**Fix.** The controllers take turns on the [update lock](failed-catalog-change-applied-late.md), and updates no longer
conflict.

**Cost.** The leader's updates wait for the follower's; not measured.

**Tests.** `CatalogOrderTest.FollowerUpdatesSucceedWhileTheLeaderUpdatesContinuously`, and
`tests/reproductions/takeover/follower_catalog_updates_starve.py`.
