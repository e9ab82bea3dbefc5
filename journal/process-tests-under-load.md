# Process tests under twice the load of CI

The process tests ran five times with 1 to 2 CPUs per worker, beside compilers and other arrays, at load averages of 80 to 110. These failed because of that load:

| Test | Cause | Change |
|---|---|---|
| `upgrade_of_full_catalog_blocks_updates` | Release 0.1.0 was deposed while the set-up filled its catalog. | The set-up has a failure timeout of 20 s. The upgraded array has the default. |
| `test_the_example_configuration_serves_only_granted_hosts` | Its nodes cannot see that they share a machine, so both controllers polled on the same CPUs, and one yielded. They also slowed every other test. | Polling and preallocation are off. |
| `test_a_slow_copy_pins_its_restore_point_up_to_the_limit` | No copy of strips started. Probably the manifest of an earlier restore point met the rule that hangs every PUT. | Until the copy has started, only the PUTs of strips hang. Keeping that rule throughout failed 2 of 10 runs, as an empty restore point then cleared the expected error. |
| `lost_footer_during_pass_stops_collection` | In 2 of 16 set-ups, an earlier pass relocated 50 KiB, and was taken for the intended one. The failure fits such a pass ending late. | The set-up waits for a whole step. |
| `test_latency_of_a_limited_volume_is_what_its_client_measures` | It checked one report. Pausing the nodes for 1 s gives a throttled count of 0, and 2.5 s later a mean of 2.2 s against the client's median of 1.6 s. | It waits for a report that meets all of the same bounds. |
| `bulk_grant_closes_client_connections` | Grants took 10 times their usual time, so the leader was short of CPU, and yielded as documented. | None. |

Workers are not pinned to CPUs of their own. Most tests are idle most of the time, and 0.6's whole suite passed with 8 workers sharing 8 busy CPUs.
