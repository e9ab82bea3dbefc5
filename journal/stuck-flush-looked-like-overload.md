# One stuck flush stalled writes although the logs had room

- **Found by** the simulator, with a bucket that failed 20% of the requests and lost 10% of the replies.
- **Symptom.** A shard acknowledged no write for 9 s with logs under 60% full. One upload that keeps failing has the same effect.
- **Cause.** Flushes commit in order, but any finished flush of the worker counted as progress. The throttle took the growing backlog for an overload.
- **Fix.** A shard that has committed none of its finished flushes for 2 s counts as stalled, so only the log limits it.
- **Cost.** Its backlog then uses log space, as in an outage.
- **Test.** `CampaignRegressionTest.WritesContinueWhileOneUploadKeepsFailing`, of which 2 seeds in 3 fail without the fix.
