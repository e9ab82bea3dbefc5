# A lease does not keep a fork from deleting its original's objects (open)

- **Found by** an independent model tester, who disputed that this is a limit.
- **Symptom.** A fork whose disks keep their serial numbers starts while its original is paused, and deletes strips that the original needs. The original
  uploads them again from its local disks when it resumes.
- **Attempt.** An owner deleted nothing for its first 8 s, which is four rounds of beacons. That is what a lease gives a newcomer: it waits for one term, and then
  takes the lease unless it was renewed. Conditional PUT itself was not built, because the beacons already show a renewal.

  | Live strips that the fork deleted within 20 s, in 10 simulated runs | Without | With |
  |---|---|---|
  | The original runs | 0 | 0 |
  | The original is paused | 105 to 294 | 70 to 294 |

- **Why no lease helps.** A paused original renews nothing, and neither does an array that has lost power, whose restart must collect garbage. Two forks from
  memory snapshots both hold the lease, so a conditional PUT chooses either. The winner's garbage then includes objects that are live in the other.
  Today both stop deleting once they see each other, which protects more.
- **Test.** `SharedBucketTest.ExpectedFailureForkWithTheSameDiskIds*`.
