# A controller with a hung background thread kept its shards

**Found by** a review of the simulator's exemptions: it ended such pauses before it required progress.

**Symptom.** Flush stopped, the logs filled, and writes stalled for as long as the thread did, although the peer was well.

**Cause.** Fitness considered only the workers' reports.

**Fix.** A controller is also unavailable once a background thread has been silent for `array.failure_timeout` plus 4 s.

**Cost.** A thread that gets no CPU time for that long causes a failover.

**Test.** `OverloadTest.ControllerWithAHungBackgroundThreadYieldsItsShards`.
