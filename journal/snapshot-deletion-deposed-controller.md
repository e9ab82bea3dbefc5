# One large `snapshot delete` deposed the controller

- **Found by** an independent model tester.
- **Symptom.** 25,300 names took 2.5 s on the control thread, and the controller left its view.
- **Cause.** Each name caused a scan of all snapshots, and one of all granted snapshots.
- **Fix.** `delete_unlocked_snapshots` uses the references that one scan has resolved.
- **Cost.** None.
- **Tests.** `SnapshotLocksTest.DeletionOfManyNamesTakesLinearCpuTime`.
