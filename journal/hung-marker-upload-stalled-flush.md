# One hung upload stopped flush after the bucket was emptied

- **Found by** the simulator: seed 7000721 of `e4468c1`.
- **Symptom.** The bucket lost every object, and one PUT then hung for 15 s. Flush stopped for that long, and the logs filled.
- **Cause.** No upload counts while the controller's token is absent, and the marker is written before a new token. A verified controller
  repeated none of the verifier's PUTs, because a late original of a token looks like a rollback. That reason does not apply to the marker,
  which is empty. The directed test showed the same stall if the first token hangs.
- **Fix.** The marker, and a token that replaces an absent one, are repeated like any other upload. With the marker's repetition alone, the seed
  passes on `e4468c1`.
- **Cost.** If the original of such a token takes effect late, the drives audit the bucket once more.
- **Rejected.** A timeout for these PUTs: on a bucket slower than the timeout, no token would ever be written.
- **Test.** `BucketWaitTest.FlushResumesInAnEmptiedBucketWhileTheNewMarkerOrTokenHangs`.

## The same after a rollback

Seed 8003047 of `6f1eb4f`: the renewal of a token hung, and the bucket was then rolled back. The controller abandoned such an upload only
if the token was absent. It now also does if the token is older than the one that the nodes expect.
The test is `BucketWaitTest.FlushResumesAfterARollbackWhileATokenUploadHangs`.
