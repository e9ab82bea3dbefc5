# A controller that missed `force-takeover` took its shards offline

- **Found by** an independent model tester of the changes to the log. It was a regression of [the check of the last
  commit](evidence-of-a-paused-controller.md).
- **Symptom.** A controller was paused while the operator accepted old log devices. Its shards needed the command again when they
  moved back.
- **Cause.** Only the command itself made a process forget its last commit.
- **Fix.** A leader that has received the command tells each follower that joins. A root whose checkpoint records the forced
  takeover also passes.
- **Cost.** If that leader restarts and the shard flushes before the paused controller resumes, the command is needed again.
- **Test.** `OldLogTest.ControllerThatMissedAForcedTakeoverServesItsShardsAgain`.
