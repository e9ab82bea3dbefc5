# A revocation of several volumes stopped a shard's reads

**Found by** an independent model tester of the client protocols.

**Symptom.** On a healthy array, `host revoke` with volumes of several shards failed after 10 s. 262,144 reads later, one of those
shards answered no read through that controller.

**Cause.** The scheduler's flows were keyed by client and volume. The requests that enforce a catalog have neither, so all shards
shared one flow. One that had to wait started in another shard's router, and was never answered.

**Fix.** The key includes the shard.

**Cost.** None.

**Test.** `RequestSchedulerTest.RequestsWithoutAVolumeStartInTheRouterOfTheirShard`.
