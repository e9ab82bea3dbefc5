# A drill with `--before` lost its source early

- **Found by** an independent model tester.
- **Symptom.** With a retention of 60 s, a drill of a point that was replaced 50 s earlier reported success. Soon all its volumes were unreadable.
- **Cause.** Every point of a replica was exempt from the check for a running source. A point expires `replica.retention` after its successor, and the manual counted from the restore.
- **Fix.** While the source runs, a point needs half of the retention left, or 12 hours if that is less. The output says from when the retention counts.
- **Rejected.** Inferring the retention from the oldest manifest refuses every young replica, and does not see a raised setting.
- **Remaining.** No object records the source's retention, so the drill takes it from its own file.
- **Test.** `BucketSelectionTest.DrillRefusesAPointThatItsRunningSourceDeletesSoon`.
- **Cost.** Such a drill needs a higher retention or `--accept-data-loss`.
