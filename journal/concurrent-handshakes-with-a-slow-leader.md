# Concurrent NBD handshakes with a slow leader keep timing out

- **Found by** the simulator: seed 47675 of `b624cce`. Open; no fix was tried.
- **Symptom.** The leader had a round-trip time of 162 ms, and did not yield because its peer lacked the bucket. Every shard had an owner, but for 6 s
  nearly every handshake with a generation exceeded the 1.5 s after which a simulated host abandons it.
- **Cause.** Such a handshake [reads and then updates the catalog](restart-with-two-impaired-controllers.md#hosts-that-never-finish-a-handshake).
  Each step waits for the batch before it, and for a commit in flight. In the test, one handshake takes 0.7 s, and the longest of eight 2.1 s.
  Each retry has a new generation, so the hosts keep the catalog busy.
- **Why it is open.** Omitting the first read would shorten the wait, but that read decides whether the host may open the volume, and from which
  catalog version a revocation counts.
- **Test.** `SlowLinkTest.ExpectedFailureConcurrentHandshakesWithASlowLeaderFinishInTime`.
