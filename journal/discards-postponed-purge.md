# Continuous discards kept the writes of a full array waiting

- **Found by** an independent model tester, in the fix of [takeover-purged-deleted-volumes.md](takeover-purged-deleted-volumes.md).
- **Symptom.** A client discarded an unwritten range every 10 ms. On the full array, no deleted volume was purged, and a write had no reply
  after 40 s. After a purge, discards of 4 KiB kept writes waiting instead of failing with `ENOSPC`. Release 0.6 did neither.
- **Cause.** Every pending discard counted as space that the next pass frees, and one was always pending.
- **Fix.** While writes wait for a purge, an owner counts discards only until a pass has applied those from before the wait (`DiscardCutoff`).
  Counting only the discards of written blocks would need a lookup for each. A timeout would purge needlessly during a slow pass.
- **Cost.** Under such discards, writes wait for a flush and two passes. Later discards no longer prevent a purge.
- **Tests.** `DeletionServiceTest.ContinuousDiscards*`.
