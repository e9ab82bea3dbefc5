# A write that waited for a purge blocked discards

- **Found by** an independent model tester.
- **Symptom.** On a full array in a bucket outage, discards hung after a `volume delete`.
- **Cause.** Only drops passed the writes that waited for space.
- **Fix.** Discards pass them too, unless they overlap.
- **Cost.** None.
- **Tests.** `DeletionServiceTest.DiscardPassesAWriteThatWaitsForAPurge`.
