# A lost backlog stops the writes of a shard with 4 members

- **Found by** simulator seed 185. An independent model tester traced it. The code is that of release 0.6.
- **Symptom.** All 7 drives and the bucket run, but a shard reports "waiting for the admission of" 3 drives and accepts no write.
- **Trigger.** In a bucket outage, 2 drives lose their logs, a third restarts without some recovered records, and the local disks
  lose a segment of the backlog.
- **Cause.** The 3 drives become members only after a durable checkpoint. That needs a return to the previous one, and
  `ShardLog::return_to_durable_checkpoint` waited for 5 members.
- **Fix.** The return asks `has_fence_quorum`, the takeover's own rule, which also counts restarted drives once all 7 answer.
- **Safety.** A return only ends the epoch. The takeover that follows applies every check that it applies after a crash of the owner.
- **Cost.** If a drive fails just then, reads wait with the writes until it is back.
- **Test.** `LocalCheckpointTest.LostBacklogWithFourMembersReplaysTheLog`.
