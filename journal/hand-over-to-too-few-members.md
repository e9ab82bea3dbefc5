# A hand-over moved a shard to a controller that could not acquire it

- **Found by** an independent model tester of the core.
- **Symptom.** One drive was down, one had restarted, controller 0 lacked a third, and controller 1 lacked the bucket. Reads and writes
  stalled until a fault ended, although controller 1 reached 5 members.
- **Cause.** The leader ignored the stall resolver's choice if that controller was handing over its shards.
- **Fix.** It follows the choice while the other controller's drives have proved insufficient. That ends when the other reaches a further
  drive, or 5 members of every shard of the drive group.
- **Cost.** The first hand-over still stalls the shard until its takeover has timed out. The controller without the bucket then owns the whole drive group.
- **Test.** `PartialPartitionTest.ControllerWithoutBucketAccessKeepsAShardUntilItsPeerCanAcquireIt`.
