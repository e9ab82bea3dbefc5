# A failed drive group hid which nodes reach the bucket

**Found by** an independent model tester of the core. The second symptom was found by looking for the same mistake.

**Symptoms.** While one drive group lacked 5 drives:

- A controller without the bucket kept the shards of the other drive groups, whose reads hung.
- Drives without the bucket did not refuse uploads. If 4 of a drive group lacked it, flush waited for `object_store.request_timeout`.

**Cause.** Both controllers reported `Fitness::kUnavailable`, which says nothing about the bucket.

**Fix.** A controller's presence also has its fitness without regard to any drive group but the catalog's. Drives and an unavailable peer use that.
A hand-over moves only the shards whose drive group the target reaches, because an owner with 4 members still serves reads.

**Rejected, by reasoning.** Counting both controllers as available would let failback release shards that nobody can acquire.

**Without a connection between the controllers,** the hand-over needs an election, which treated both as unavailable. A controller that
is handing over now stands by if its peer reaches every drive group that it reaches itself, and the election prefers the peer.
The first version counted drives, not members, and an independent model tester of the fix showed a lasting stall. The peer must now reach 5 possible
members of every open shard, and it gives way if its takeover waits for drives that only the first controller reaches
(`ControllerWithoutPeerLinkDoesNotYieldToTooFewMembers`, which covers only the first of these).

**Cost.** One more field in a controller's presence, in protocol version 5.
After such an election its clients reconnect, and a drive group with 4 drives stops serving reads, as after a failure of that controller.

**Tests.** `HandOverTest.ShardsOfAWorkingDriveGroupMoveWhileAnotherOneIsDown`, `PartitionedPeerTakesOverWhileADriveGroupIsDown`, `FlushBypassTest`, and
`tests/reproductions/takeover/failed_group_disables_bucket_hand_over.py`.
