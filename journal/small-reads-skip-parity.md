# Small reads were not rebuilt from parity

- **Found by** two independent model testers.
- **Symptom.** With one drive paused, refilling or without its local disk, reads of up to 33 KiB went to the bucket, and hung in an outage.
- **Cause.** A read that began on a log connection used log connections for all 14 strips, but a worker has those only to some drive groups.
  The tests killed drives, which closes the connection, or had one worker.
- **Fix.** `StripReader` chooses the link for each drive.
- **Test.** `DegradedReadTest`: every drive, 5 sizes and 3 faults, at 14 and 28 drives, without the bucket.
- **Cost.** None.
