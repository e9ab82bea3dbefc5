# An evicted drive was readmitted as its slot went to a spare

- **Found by** simulator seed 11100059 with `--spares --wide --outages --append-threads 2`.
- **Symptom.** After a replacement, two lost logs left a shard offline for good: "takeover needs all 7 drives, at least 5 of them with intact log devices".
- **Cause.** The assignment ends the eviction for all threads at once, and each thread closes its link to the evicted drive in a posted call. A worker
  that handled a heartbeat reply in between admitted that drive to the vacant slot. Until the next durable checkpoint, the slot was then a lost log instead of a vacancy.
- **Fix.** A drive is no candidate while the thread's link is to another node than the directory lists.
- **Cost.** One lock per heartbeat reply while a shard has a candidate.
- **Test.** `SpareTest.EvictedDriveIsNotReadmittedWhenItsSlotIsAssigned`.
- **Possibly related.** The catalog's log had the same window, which fits the [stall with three blank logs](simulator-failures-after-spares.md). That seed no longer replays.
