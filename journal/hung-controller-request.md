# One hung bucket request stopped flush or a restart for 15 s

**Found by** the simulator, once its random schedules let single requests hang: about 1 seed in 500.

| Request that hung | Symptom |
|---|---|
| The listing of root copies after a power cut | No volume was served |
| A token or the marker | A controller that had just started could not flush |
| A root copy | The shard deleted nothing and could not move, until its logs or the pool were full |
| A strip, whose one repetition failed | Flush stopped |

**Cause.** Only [strip uploads](unanswered-direct-upload.md) were repeated, and only once. All other requests waited for
`object_store.request_timeout`.

**Fix.** `RepeatingObjectStore` repeats every request of a controller, except for its probes, after twice the latest latency,
but after 1 to 4 s. It continues until some attempt is answered or the original fails, with 2 repetitions per thread at a time.

**Failed attempt.** A repetition without a timeout of its own: in one seed it hung too.

**Cost.** An abandoned attempt can take effect late, as one that timed out always could. A late token starts an audit of the bucket.

A verified controller does not repeat its token, because a late original looks like a rollback. The simulator then found that flush
waited for the request timeout if the bucket lost the token meanwhile. The controller now abandons the upload once the token is absent:
`FlushResumesInAnEmptiedBucketWhileATokenUploadHangs`.

**Tests.** `BucketWaitTest.ServiceResumesAfterAPowerCutAlthoughTwoListingsOfRootsHang` and
`RestartedControllerFlushesAlthoughOneUploadHangs`.
