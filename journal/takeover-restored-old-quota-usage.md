# A takeover brought back the old usage of a volume

- **Found by** an independent model tester.
- **Symptom.** An empty volume got ENOSPC from its quota for 100 ms after a takeover.
- **Cause.** The new owner reported the counts of the last pass until its first scan.
- **Fix.** It marks them as uncounted, and the controllers keep their last figures.
- **Cost.** After a restart of both controllers, limits apply only from the end of the first scan.
- **Tests.** `VolumeUsageTest.NewOwnerMarksTheCountsOfTheLastPassAsUncounted`.
