# A controller yielded because of work that its peer then inherited

**Found by** independent model testers, in two forms.

| Symptom | Cause | Fix |
|---|---|---|
| A replay saturated the new owner's link, so it yielded to its idle peer, which began the replay again. On separate VMs a volume had no reply for 102 s. | Lateness was excused only while unflushed bytes fell, which they cannot do before the records are read. | It is also excused while the logs deliver over 6 MiB in 2 s. A link of 20 Mbit/s cannot do that, so such a controller still yields. |
| Consecutive updates of a catalog with 8,000 volumes made the leader yield. | A busy worker was excused, and a busy control thread was not. | An interval in which the control thread used 30% of a CPU does not count. |

**Rejected.** A window for the replay that follows the round trip would keep heartbeats punctual too, but it paces a path that every takeover depends on.

**Cost.** A controller whose link has loss or delay, and still delivers 25 Mbit/s, yields only after its replay. One atomic addition per 768 KiB of replay.

**Tests.** `SlowLinkTest.ReplayThatSaturatesTheLinkFinishesWithoutAYield`, at 100 and 200 Mbit/s, and `ControlThreadThatItsOwnWorkDelaysCausesNoTakeover`.

## The flush after the replay

A later tester saw the replay finish, and the flush of its records then cause the yield: with 8 MiB strips, unflushed bytes do not fall for seconds.
That flush sends the same bytes back with parity, so lateness is now excused for twice the time of the replay, up to 30 s, while over 6 MiB are unflushed.
A controller that becomes slow just after a replay yields that much later.
Test: `SlowLinkTest.FlushOfReplayedRecordsThatSaturatesTheLinkFinishesWithoutAYield`.
