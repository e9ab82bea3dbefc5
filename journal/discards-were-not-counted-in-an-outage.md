# In a bucket outage, discards did not end ENOSPC

- **Found by** an independent model tester.
- **Symptom.** A full pool still refused writes after half of its data had been discarded in small ranges during an outage.
- **Cause.** Only a pass lowers the live bytes. `plan_collection` starts none while many segments await deletion, and those of the durable checkpoint
  wait for the bucket.
- **Fix.** With a local checkpoint and a full pool, flushed discards and removals start a pass that relocates nothing.
- **Rejected.** Ignoring those segments in the policy: relocation would use the remaining space and free none.
- **Test.** `FullPoolOutageTest.DiscardsAreCountedWhileDeletionsWaitForTheBucket`.
- **Cost.** Each such pass writes the map.
- **Not changed.** Once the local disks are 100% full, nothing can be flushed, so discards count only when the bucket is back.
