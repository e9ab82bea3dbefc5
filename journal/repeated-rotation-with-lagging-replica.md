# A repeated `array rotate-key` failed although the replica had the key

- **Found by** an independent model tester, as a regression of the wait for the replica.
- **Cause.** The command knew only the replica's lag, so it waited for every change and not just for the key.
- **Fix.** `status --json` has `replica.key_id`, and the command compares it with the array's key.
- **Rejected.** Comparing the restore point's time with `key_change_time`: that is taken before the commit, on either controller's clock.
- **Cost.** None.
- **Test.** `test_a_repeated_key_rotation_does_not_wait_for_a_lagging_replica_that_has_the_key`.
