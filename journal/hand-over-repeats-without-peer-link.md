# A leader without the bucket or its peer hands over again and again

- **Found by** a developer, in simulated variations of [another partition](leader-yields-to-blocked-peer.md). Since fixed by [one failover policy](one-failover-policy.md).
- **Symptom.** Controller 1 lacks its peer, the bucket and drive 1. Controller 0 lacks drives 0 and 3. Drives 1 and 4 restart. The controllers then
  take turns at leading, with two views every 7 s, and each change resets the clients.
- **Cause, by reading.** Controller 0 acquires the catalog but not the data shards, whose members differ, and stands by. Controller 1 then hands over for lack
  of the bucket. `Coordinator::can_peer_acquire_served_shards` counts drive 1, which only the peer reaches, as a possible member.
- **Why it stayed open.** The fix for the catalog does not carry over: drives report only the catalog's epoch, so a standby controller cannot see that a
  data shard has admitted a drive.
- **Test.** `PartialPartitionTest.LeaderWithoutBucketOrPeerLinkKeepsShardsThatItsPeerCannotAcquire`.
