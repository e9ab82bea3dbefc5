# Maintenance commands refused `--json`

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** The manual promises `--json`, but `drive can-stop` and `replace`, `controller drain`, `resume` and `force-takeover`,
  `array adopt-bucket` and `support-bundle` refused it.
- **Cause.** They printed their own text in place of returning a result to `set_api_request`.
- **Fix.** Each returns a result. Their text is unchanged. No cost.
- **Tests.** `test_maintenance_commands_print_json`, and the tests of `adopt-bucket` in `test_bucket_damage.py` and `test_bucket_faults.py`.
