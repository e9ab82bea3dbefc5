# The garbage of offline shards stalls other volumes

- **Found by** an independent model tester of the core. Open.
- **Symptom.** With 4 drives of drive group 1 down, the volumes of drive group 0 stalled at 63% live data and 118% stored.
- **Cause.** Busy shards keep garbage in the space that others leave. Offline, they cannot commit the root that frees it.
- **Rejected, by reasoning.** Not counting that garbage overfills the local disks by its size. When the drive group returns, every volume would then wait
  for a collection that has no free space to relocate into. The array is beyond its failure budget, where writes may stall.
- **Test.** `failed_group_stalls_other_group.py`, an expected failure.
