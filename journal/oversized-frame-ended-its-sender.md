# An oversized message ended its sender

- **Found by** an independent model reviewer, by reading.
- **Symptom.** The reply to a fence can have a bitmap of 12 MB and 8 MiB of salvaged headers. An assertion on the frame limit of 16 MiB would have ended the drive at
  each takeover. It needs a long outage and a damaged log, and was never seen.
- **Fix.** The reply has only the headers that fit. Any other oversized reply becomes an error, and an oversized request closes its channel.
- **Tests.** `FenceReplyLimitTest`, `ChannelTest.OversizedReplyBecomesAnErrorAndOversizedRequestClosesTheChannel`.
- **Cost.** None.
