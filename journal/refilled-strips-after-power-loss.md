# Refilled strips were not verified after a power loss

- **Found by** an independent model tester, as a lead.
- **Symptom.** A strip that was refilled just before a power loss stayed damaged under `healthy`, until a read or the scrub found it.
- **Cause.** A starting drive verified the newest segments of each shard, but refill writes old ones.
- **Fix.** It also verifies the last 2,048 strips by the slot file's sequence numbers.
- **Cost.** Up to that many more local reads at each start, in the background.
- **Tests.** `Refill.RestartVerifiesOldStripsThatWereRefilledLast`, `SlotDiskTest.ListsTheLastWrittenStripsAfterARestart`.
