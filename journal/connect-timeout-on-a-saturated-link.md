# No connection opened over a saturated link

- **Found by** an independent model tester, on separate VMs.
- **Symptom.** Running drives were reported down with "no connection within 250 ms".
- **Cause.** Every attempt ended after 250 ms, which the queue of a saturated link can exceed.
- **Fix.** A reconnecting client gives one attempt 2 s, and makes the short ones beside it.
- **Rejected.** A longer timeout alone waits for TCP's retransmission after 1 s, which delays each recovery from a silent partition.
- **Cost.** Two sockets instead of one for each link to a silent node.
- **Test.** `ChannelTest.ConnectsOverALinkWithARoundTripOf600Milliseconds`.
- **Open.** A refill can still saturate its drive's link until heartbeats time out. Its pacer sees only the latency of the log device
  (`Refill.ExpectedFailureSlowDownloadsLowerTheConcurrency`).
