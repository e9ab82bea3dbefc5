# Bucket verification waited for one drive

**Found by** the simulator: seeds 40387 and 49345 of `e7df621`.

A controller cannot flush until it has verified its bucket, by surveys in which it and the drives read a token.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 40387 | The bucket failed for 2 s while one drive's background thread hung. Flush never resumed. | A survey's timeout started with the controller's successful read, or the fourth drive's. All had failed, so it waited for the hung drive for ever. A verified controller likewise stopped renewing its token, which a restore takes for a stopped source. | The timeout also starts when the controller's own read fails. |
| 49345 | One drive got no answer to its GETs. Flush resumed 5 s after an outage had ended. | Verification takes three surveys, and each waited 1 s for that drive. | An unverified controller waits for 100 ms, or twice the time of the first reads, if all replies agree and the missing ones cannot outvote them. |

The rest of the 10 s of seed 49345 was a request's timeout of 2 s, and then the flush of the backlog through a write buffer
of 128 KiB, during which clients with a timeout of 300 ms kept resending.

**Cost.** A slow drive can be verified one round later. Not measured.

**Tests.** `BucketVerificationResumesAfterErrorsDespiteAHungDrive` and
`DriveWithoutBucketDoesNotDelayTheVerificationOfAController`. Both fail on `e7df621`.
