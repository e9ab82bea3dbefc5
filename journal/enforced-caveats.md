# Warnings that the product enforces

The manual, the example configuration and `--help` of 0.1.0 left these to the operator. Each one that protects data is now
refused, or made harmless, unless the array cannot observe it. Tests are in `tests/cluster` or, with a dot in their name,
in `tests/unit`.

| Warning | Enforcement | Test |
|---|---|---|
| Turn off expiry rules | `array create` refuses; a later rule makes `status` degraded; lost objects are uploaded again | `test_expiration_rule_is_reported_and_refused` |
| Turn off versioning | It costs only space, so `status` warns | The same |
| The start-up check does not test write permission | `array create` does, and nodes keep probing | `test_array_is_not_created_without_a_permission` |
| Listings must be sorted | An unsorted one is an error | `S3ProtocolTest.DamagedListingIsNeverTakenForAShortOne` |
| Synchronize clocks | Requests are signed again with the server's time | `S3ProtocolTest.SkewedRequestIsSignedAgainWithTheTimeOfTheServer` |
| Do not delete the array's objects | They are uploaded again | `test_lost_objects_return_without_a_restart` |
| Replace no drive while the bucket lacks objects | `drive replace` refuses | `test_status_names_the_volumes_while_lost_objects_cannot_be_uploaded` |
| The bucket is fixed | A node stores nothing in another one | `test_node_at_another_bucket_stores_nothing_there_and_is_named` |
| Stop the old array before a restore | A restored array has its own prefix | `test_a_drill_does_not_harm_the_running_source`, `test_nodes_of_the_old_array_that_return_harm_nothing` |
| Never reorder the nodes; their number is fixed | A node that disagrees is refused | `test_a_blank_drive_with_a_reordered_file_is_refused`, `test_drives_appended_to_the_file_change_nothing` |
| Make sure that the old VM is stopped | A duplicate is refused | `test_duplicates_are_refused` |
| `log_path` must be durable | A drive refuses tmpfs, ramfs and RAM disks | `test_log_device_in_memory_is_refused_on_separate_machines`, for tmpfs only |
| Each drive needs its own storage | Locks on the log device and on `data_directory`; the device records its slot | `test_storage_of_another_drive_is_refused`, `LogRecoveryTest.RefusesTheDeviceOfAnotherSlot` |
| Never use `/dev/nvme1n1` | The drive and `config check` refuse | `test_device_name_that_can_change_is_refused` |
| Do not change the size of a log device in use | A smaller one is refused, and a larger one keeps its ring | `test_log_device_that_has_shrunk_is_refused` |
| Do not replace one of 3 drives that are down | `drive replace` refuses | `test_three_drives_down` |
| A forced takeover can lose writes | It needs its flag, and is refused unless shards wait for it. Before, it could be armed on a healthy array. | `test_forced_takeover_is_accepted_only_when_it_is_advised` |
| Deleting a volume cannot be undone | Refused while it is attached | `test_delete_needs_force_while_attached_and_a_new_volume_is_empty` |
| `bench` overwrites its volumes | It refuses one that is granted to another host | `test_volume_of_another_host_is_not_overwritten` |
| Hosts need two paths and short timeouts | `status` names them, and `drain` refuses | `test_host_paths.py` |

## Not enforced

| Warning | Why |
|---|---|
| At most 2 drives of a drive group, and one controller, per machine or rack | A VM cannot see its physical host. Equal addresses give a `status` warning (`HealthTest.NodesThatWouldExceedTheBudgetTogetherAreNamed`). Refusing them would stop an operator from running a lost drive on a surviving VM. |
| Log devices honour a sync, and are not ephemeral cloud disks | No portable interface says so. |
| No log device is an old copy when a takeover is forced | Only the missing drives could reveal it. |
| Keep `full_page_writes` on; NBD clients that reconnect need generations; use a private network | Outside the array. |
| `cluster stop-node`, `start-node --wipe` and removing the package ignore the failure budget | The first two inject faults into local arrays. Stopping a node loses nothing. |

## Log devices in memory

Local arrays and the reference benchmark run on tmpfs, and their configuration files already exist, so a refusal with only a
setting to lift it would have broken them. An array whose drives all have addresses of one machine is exempt: it cannot
survive that machine anyway. Benchmarks on several machines set `log.allow_volatile_device`.
