# A drive confirmed an upload that the bucket had lost

- **Found by** an independent model reviewer, by reading.
- **Symptom.** `UploadStrip` succeeded without a request to the bucket if the strip was among the drive's last 1,024 uploads, also after a rollback of the
  bucket. The owner then trimmed its log while the strip had only its local copy, until the drive's audit uploaded it again.
- **Fix.** The drive lists the key first, and uploads again unless the object has the right size.
- **Rejected.** Without the list of recent uploads, a slow bucket would get each strip twice. Clearing it at each audit misses a loss that is not yet detected.
- **Test.** `LocalSegmentsTest.UploadRepeatsOnlyTheRecentUploadsThatTheBucketHasLost`.
- **Cost.** One listing per strip whose upload succeeded after its segment had joined the upload backlog.
