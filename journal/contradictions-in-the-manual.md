# The manual contradicted itself

**Found by:** an independent model reader, who listed the promises of release 0.2.0.

**Symptom and cause:** In 17 places two pages disagreed, mostly because a change had updated only one. Each was settled from the
source and, where one is named, from a test.

| Subject | The product | Test |
|---|---|---|
| Volume names in `/metrics` | Only with the token | [Its entry](volume-names-in-metrics.md) |
| A wrong clock | Is corrected for the bucket | `SkewedRequestIsSignedAgainWithTheTimeOfTheServer` |
| Upgrades | A new protocol version needs all nodes stopped | `tests/unit/rpc` |
| A third failed drive | Ends acknowledgments | [Its entry](writes-acknowledged-beyond-the-budget.md) |
| A failed drive group | Stalls the others if it is drive group 0 | |
| Splitting of writes | Only above 64 KiB | `test_atomic_writes.py` |
| Exits of a node | As docs/guarantees.md lists them | |
| A third restart in a bucket outage | A complete log rejoins | `test_third_drive_returns_while_the_object_store_is_down` |
| Maintenance beyond the budget | Only three commands refuse it | `test_maintenance.py` |
| A replacement's address | Can differ | |
| The capacity warning; the bucket's size | Two thresholds; holds add to it | |
| p99 under 1 ms | Is missed | The `reference` benchmark |
| A log device in memory | Is refused on separate machines | `test_log_device_in_memory_is_refused_on_separate_machines` |
| The failure budget | Two drives of each drive group | `tests/promises` |
| Failing simulator seeds | Are in the README's known issues | |
| Moves between controllers by load | On in the `dev` profile, and off by default | `test_balance.py` |
| Mapped files | Only the object store stand-in maps them | |
