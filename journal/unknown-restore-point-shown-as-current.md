# `status` showed an unknown restore point as 0.0 s behind

- **Found by** a review of the known issues, which listed it without a test.
- **Symptom.** After both controllers restarted while a drive group was offline, `status`, the dashboard and the metrics omitted that
  group's unflushed writes from the age of the restore point.
- **Cause.** A shard without an owner or an earlier report counted with the age 0.
- **Fix.** `status` and the dashboard show `unknown`. The API has `is_restore_point_known`, and the metrics `array_restore_point_known`.
  `lag_seconds` stays a number, the age of the other shards: null would break API clients, and hide that age from the alert.
- **Cost.** `unknown` also shows while an idle shard moves.
- **Test.** `test_status_shows_the_restore_point_of_an_unopened_shard_as_unknown`.
