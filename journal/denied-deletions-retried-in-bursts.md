# Denied deletions were retried in bursts

- **Found by** a review of the code.
- **Symptom.** Each round of a denied deletion sent 4 requests per object: one from the drive, and 3 from the controller.
- **Cause.** [Each round starts with a listing](deletion-used-an-outdated-listing.md), and so with a new backoff.
- **Fix.** A denial ends the round, which leaves 2 requests per object. A round follows every 1 to 2 s, for at most 4 batches of a shard at a time.
- **Cost.** A single false denial costs a listing of the holds.
- **Test.** `RetryTest.DeniedDeletionIsSentOnceByTheDriveAndOnceByTheController`.
