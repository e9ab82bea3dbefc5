# Old log devices were served while the bucket was silent

- **Found by** the project's own documents.
- **Symptom.** After 4 s without an answer from the bucket, the array served old data, and later lost the writes that it accepted.
- **Cause.** A timeout counted as a passed comparison. So did an empty listing of the wrong bucket.
- **Fix.** The verdict waits for a listing of the verified bucket, or for one with the catalog's copy at the bucket's recorded
  location. `force-takeover --accept-data-loss` and `array adopt-bucket` end the wait.
- **Cost.** After a power cut during a bucket outage, the array is offline until one of these. It used to serve after about 6.5 s.
- **Failed attempt.** Accepting only a verified bucket stalled the array at a full one, because verification needs a PUT.
- **Tests.** `old_log_devices_served_without_bucket.py`, `OldLogTest.PowerCutDuringABucketOutageWaitsForTheBucket`.
  `OnlyTheFirstTakeoverOfABucketOutageMustBeForced` replaces the test of the timeout, with the same limits.
