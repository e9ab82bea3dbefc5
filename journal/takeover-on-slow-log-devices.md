# Takeover never finished on slow log devices

**Found by** the project's own documents, and with many shards by an independent model tester.

**Symptom.** With 256 shards on log devices of 100 operations/s, no shard had an owner after 90 s.

**Cause.** Each step of a takeover had a fixed timeout of 2 s, and each new attempt wrote every promise again.

**Fix.** An attempt that times out while its drives answer heartbeats gives the next one four times as long, up to 128 s per step. A step
still ends within 2 s if a drive reconnects, or if the drives that it waits for are silent. The 256 shards had owners after 17 s.

**Cost.** None while log devices are fast.

**Tests.** `ProgressTest.TakeoverFinishesOnLogDevicesThatAreSlowerThanItsTimeout`, and `tests/reproductions/takeover/many_shards_takeover_livelock.py`.
