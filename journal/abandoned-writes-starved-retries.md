# Abandoned writes starved their retries

**Found by** the simulator, in about 1 seed of 1,000: hosts with a timeout of 300 ms, and a shard that is throttled after a bucket outage.
Seed 49345 of `e7df621` ended in the same state.

**Symptom.** The shard flushed continuously, but a volume completed no request for 10 s, while `status` showed no stall.

**Cause.** A closed connection's writes stayed in the owner's admission queue. Once that took longer than the hosts' timeout, the owner
spent all its capacity on writes that nobody awaited, and each new connection added more.

**Fix.** When a connection closes, its router cancels each mutation that has been open for over 50 ms. The owner drops it if it still waits.

**Failed attempt.** At first a cancellation counted as progress, which hid a stall from shard placement.

**Cost.** One small message per such piece. A write of over 64 KiB can now stay applied in part for any client, as the promise allows.

**Tests.** `OverloadTest.HostsWithATimeoutBelowTheirLatencyMakeProgress` and `PartialPartitionTest.ShardsMoveAlthoughTheHostsKeepReconnecting`.
