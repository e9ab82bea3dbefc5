# A clone that started within 30 s was accepted

- **Found by** the project's own documents.
- **Symptom.** The clone and the original both ran, and deleted each other's objects.
- **Cause.** Only the next periodic change of the catalog made a clone of an idle array old.
- **Fix, in part.** Any later root copy now refuses a clone, so a restart of the original outdates it at once. If 4 drives of
  the first drive group have new addresses and the bucket is the same, the verdict waits until 35 s after the catalog's last
  change. By then a running original has changed it again.
- **Cost.** An array that is moved to new addresses starts up to 35 s after it stopped.
- **Deletions.** Before each round of deletions, an owner lists its shard's root copies. It deletes nothing while one is of another
  epoch and later than the root that it inherited. The original thus notices the clone before its next deletion. The clone notices
  the original at its next root copy. In the first attempt an idle shard made none, so an owner that sees a foreign copy now uploads one.
  Both are `degraded` and reclaim no space while both run. This costs one listing per round.
  At first a failed listing also stopped deletions, and a tester showed that writes then stall (`failing_listings_stall_writes.py`). The last result now stands.
  The copies of a discarded clone did the same, so the two now answer each other's copies, and deletion resumes after 60 s without an answer.
- **Not fixable.** Until the original writes, its clone sees the bucket of a stopped array, which must collect garbage. So it can delete
  objects of a paused original, which uploads them again when it resumes.
- **Not fixable.** A clone of a stopped array has the same devices and sees the same bucket as that array after a move, which
  must start. The original is then the one that is refused.
- **Follow-up.** Clones with the same addresses or a wrong clock are now [detected by the tokens](clones-and-bucket-tokens.md).
- **Tests.** `OldLogTest.ResumedArrayAndItsCloneDeleteNoStripOfEachOther`,
  `OldLogTest.CloneIsRefusedHoweverSoonItStarts`. A paused original looks stopped: `CloneOfAPausedArrayIsNotRefused`
  expects that failure.
- **Expected failure.** `CloneTokenTest.ExpectedFailureCloneOfAStoppedArrayIsRefused`, for a stopped original.

Release 0.6 [addresses the remaining case](disk-identity.md).
