# Slow token uploads admitted a clone

- **Found by** the project's own list of known issues.
- **Symptom.** With 3 s per upload of a token, a clone of a running array was accepted, and deleted live objects.
- **Cause.** The drives stored a serial number after the upload, so a clone had to ignore the original's next token, as a power cut leaves the same
  state. And its watch of 3 s was shorter than the interval between two slow renewals.
- **Fix.** The drives store the serial number before the upload. The token says whether 4 of them did, and if so, how long the previous upload took.
  Any such token that the drives do not know starts the watch, which is extended by that time. A restore's watch of its source is extended likewise.
- **Cost.** Each token waits for one synced write of 4 drives, for at most 250 ms. The nonce shrinks to 32 bits, so the token keeps its size. A
  restart on old log devices, and a restore, wait longer by the last upload's time, at most 15 s.
- **Failed attempt.** A [fixed watch of 12 s](clones-and-bucket-tokens.md).
- **Open.** A clone is accepted if no token of the original has arrived since the copy, or if an upload is suddenly over 1 s slower than those
  that the tokens report. An array that has lost power leaves the same devices and tokens, and must start.
- **Tests.** `slow_token_uploads_admit_clone.py`. In `CloneTokenTest`, `CloneIsRefusedAfterOneTokenOfTheOriginal`,
  `CloneIsRefusedAlthoughTokenUploadsAreSlow` and `ExpectedFailureCloneIsRefusedDuringTheFirstSlowTokenUpload`.
- **Changed test.** `LostRecordTest.RecordDestroyedUnderRunningDrivesIsReportedUntilItReturnsOrIsDropped` damaged a record while some drives were
  still writing it, which the new timing exposed. It now waits for those writes.
