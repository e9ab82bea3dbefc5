# A request ended a starting controller

- **Found by** an independent model tester.
- **Symptom.** `GET /v1/volumes/NAME/contents` crashed a follower at each start.
- **Cause.** The admin port opens before the workers have a view, and `Worker::submit` used the absent view gate.
- **Fix.** Such a request fails, which gives 503. A review found two more ways in which one request could end both controllers, without a
  known trigger: an exception in a catalog edit, and a committed catalog that cannot be loaded. An exception now fails its edit alone, and
  the leader validates each catalog, with its branches and the size of its snapshot table, before the commit.
- **Cost.** One pass over the datasets per catalog update.
- **Tests.** `CatalogServiceTest`, `test_admin_api.py::test_no_operation_ends_a_controller_that_does_not_serve`.
