# `/metrics` named volumes without the token

**Found by:** a model's comparison of the project's own documents.

**Symptom:** `volume_unreadable` and `volume_degraded` had a `volume` label, although the security page excludes volume
names.

**Cause:** The route did not know whether a request had the token.

**Fix:** Without the token, each of these metrics is one series without labels, so the alerts still fire.

**Cost:** Alerts name the volume only if Prometheus has the token.

**Test:** `test_unreadable_data_is_reported_by_volume_until_it_is_replaced`.

**Failed attempts:** None.
