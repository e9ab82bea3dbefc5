# After over 120 holds without a copy, a restore from the replica needs `--timeline`

- **Found by** an independent model tester. It is not fixed: both designs below were rejected by argument, and neither was built.
- **Cause.** A root records 120 timelines, so nothing joins the replica's manifests from before and after its outage.

| Option | Why not |
|---|---|
| Take a manifest that predates the recorded ancestry for an ancestor | It can be of a fork, and the refusal would become a wrong answer. |
| Keep the timeline of the replica's newest manifest, and drop later ones | The history would no longer be contiguous. The selection of holds and root copies, and the detection of forks, rely on that. |

The error lists the timelines, and `--timeline` restores the newest.

**Test.** `BucketSelectionTest.ExpectedFailureReplicaIsUnambiguousAfterManyHoldsWithoutACopy`.
