# Data without a volume kept its space

**Found by** model reviewers, by reading the code.

| Case | State | Test |
|---|---|---|
| A restore uses a catalog that is older than a shard, which has data of a later volume | Fixed. The restore lists such volumes as deletions that the leader repeats. It costs nothing, as the source keeps the data. | `test_a_restore_frees_the_data_of_a_volume_that_an_older_catalog_lacks` |
| A forced takeover loses a volume from the catalog | Open. Dropping it was rejected: the catalog's current log devices [can still return](forced-catalog-reused-volume-ids.md), and the volume would then read as zeros. | `forced_old_catalog_leaks_volume.py`, an expected failure |
| The runs below a lost footer have no [index of their volumes](unreadable-run-stopped-shard.md) | Open, not tried. A larger index does not fit in the root. | `UnreadableRun.ExpectedFailure*` |
