# A proxy's plain 404 stopped a starting node

**Found by:** an independent model tester of administration.

**Symptom:** During a bucket outage behind a reverse proxy, a restarted controller exited with the advice to create the
bucket. An expired MinIO token did the same.

**Cause:** The start-up check took every unknown 4xx, and `InvalidAccessKeyId`, for a wrong setting.

**Fix:** A response without an S3 error code only warns, and so does `InvalidAccessKeyId` for temporary credentials.

**Cost:** A node whose endpoint is another web server starts, and `status` names it. `array create` still refuses that
endpoint.

**Test:** `tests/reproductions/admin/proxy_404_stops_starting_nodes.py`. `StartUpCheckToleratesAnUnknownAccessKeyOnlyWithASessionToken`
imitates MinIO's response, because a real token lasts at least 15 minutes.

**Failed attempts:** None.
