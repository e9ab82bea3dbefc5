# In a bucket outage, the deleted origin of a clone let writes overfill the pool

- **Found by** an independent model tester, in the [fix for stalled writes](deleted-volume-stopped-writes-in-an-outage.md). No release has it.
- **Symptom.** A deleted volume shared 58% of the pool with its clone. An outage's writes left the pool 137% full, where 0.6 stops at 88%.
  The excess was only in the bucket and in the drives' memory, so after restarts of the drives its reads waited in the next outage.
- **Cause.** `estimate_purgeable_bytes` added up `used_bytes`, in which a shared block counts for the volume with the lowest id. The purge freed none of them.
- **Fix.** A deleted volume counts only if no volume of its family with a higher id remains.
- **Rejected.** Counting only families that become empty: the space of a deleted clone would again stop all writes.
- **Tests.** `DeletionServiceTest.BlocksThatACloneKeepsAdmitNoWritesInAnOutage` and `BlocksOfADeletedCloneAdmitWritesInAnOutage`.
- **Cost.** The exclusive blocks of such a volume do not count either, so writes wait for its purge, as in 0.6.
