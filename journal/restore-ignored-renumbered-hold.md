# A restore ignored a hold that had been taken again

- **Found by** an independent model tester of the fixes to holds.
- **Symptom.** A backup's catalog copy dated from the time when the hold was pending. The hold was then taken again, copied and verified.
  `array restore` without `--hold` returned the previous night's data.
- **Cause.** A hold that is [taken again](pending-hold-never-ended.md) gets a new id. The catalog copy lacked that id, as it does for a clone's hold.
- **Fix.** The catalog's holds also match by name and creation time.
- **Cost.** A clone that was made while the hold was pending has the same name and time, so its hold matches too. It already did by id.
- **Test.** `TimelineTest.HoldThatWasTakenAgainIsUsedBeforeAndAfterItsRelease`.

## A fork during a pending hold

Both forks complete the hold under one name and time, each with its own writes. [Timelines](timelines.md) replace the match by name: a
qualified name is refused if any state that lists the hold is on another fork than its manifest. `ForkTest.HoldThatWasPendingAtTheForkNeedsATimeline`
makes both manifests, and also checks a bucket that has only the fork's.
