# A failed repetition mixed two restores

**Found by** an independent model tester of restore. The first restore's catalog was served with the second one's
shards.

**Cause.** The earlier catalog stayed valid while the shards were replaced, and all attempts had one epoch, so
concurrent ones could mix too.

**Fix.** A repetition first retires the catalog on all 7 drives, and controllers wait as for blank drives. Each attempt
has its own epoch, which fences lower attempts and stays below that of a controller that starts meanwhile.

**Cost.** After a failed repetition the command must be run again.

**Test.** `tests/reproductions/restore/failed_repeat_replaces_restored_data.py`,
`test_controllers_wait_for_the_repetition_of_a_failed_restore`, `test_a_restore_that_another_one_overtakes_fails`,
`tests/reproductions/restore/repeated_restore_overwrites_serving_array.py`.
