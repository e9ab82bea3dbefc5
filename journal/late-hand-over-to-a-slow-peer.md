# A slow controller replaces its impaired peer too late

- **Found by** the simulator: seeds 57315 and 70090 of `12f246a`. Open; no fix has been tried.
- **Symptom.** One controller has a round-trip time of 140 to 200 ms, and has yielded. The other cannot flush, and its logs or write buffers
  of under 1 MiB fill at once. The slow controller takes over by itself, but writes resume more than 10 s after the fault.
- **Cause.** Timeouts add up, and the takeover and the hosts' handshakes then need several round trips each.

| Seed | The peer | Before the takeover |
|---|---|---|
| 57315 | Has a hung background thread | 5 s until the thread counts as hung, and 0.7 s until its controller stands by |
| 70090 | Lacks the bucket, as most drives do | 4 s until the slow controller has verified the bucket, 2 s until it stops yielding, and 2 s until the peer hands over |

- **Why no timeout was shortened.** Each one keeps a controller from yielding for a long step of flush, or for a fault that both share.
- **Tests.** `SlowLinkTest.ExpectedFailureSlowPeerReplacesAControllerWithHungBackgroundThreadsInTime` and
  `ExpectedFailureSlowControllerWithTheOnlyBucketAccessResumesWritesInTime`.

## The other stalls of that campaign

| Seed | Cause |
|---|---|
| 50021, 63583 | [A slow controller yields to a duplicate that no host reaches](yield-to-a-duplicate-without-paths.md). |
| 77681 | [A restart with a round-trip time of 182 ms](restart-with-two-impaired-controllers.md), while the other controller is down. |
| 84440 | [Handshakes that time out](restart-with-two-impaired-controllers.md#hosts-that-never-finish-a-handshake) with a round-trip time of 192 ms. |
| 55840 | [Load balancing kept a hold pending](balancing-starved-a-hold.md). Fixed. |
| 99925 | The logs were full for 9.5 of the 10 s, which excuses the stall. `progress without bucket` samples their fill only at the end, just after a flush. [Fixed later](progress-check-missed-full-logs.md). |
