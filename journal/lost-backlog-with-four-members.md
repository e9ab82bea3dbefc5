# A lost backlog stops the writes of a shard with 4 members

- **Found by** simulator seed 185. An independent model tester traced it. The code is that of release 0.6.
- **Symptom.** All 7 drives and the bucket run, but a shard reports "waiting for the admission of" 3 drives and accepts no write.
- **Trigger.** In a bucket outage, 2 drives lose their logs, a third restarts without some recovered records, and the local disks
  lose a segment of the backlog.
- **Cause.** The 3 drives become members only after a durable checkpoint. That needs a return to the previous one, and
  `ShardLog::return_to_durable_checkpoint` waits for 5 members.
- **Open.** A takeover also counts restarted drives once all 7 answer, so the return could test `has_fence_quorum` too. With that change, seed 185 and the test's schedule pass.
- **Test.** `LocalCheckpointTest.ExpectedFailureLostBacklogWithFourMembersReplaysTheLog`.
