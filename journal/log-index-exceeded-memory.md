# A drive's log index could exceed its memory

**Found by** an independent model tester. The index of a 16 GiB log of discards needs 19 GB, because an entry is larger than the fragment of a discard.

**Cause.** Only the ring's bytes limited the records. Eviction keeps the index small in an outage, but a return to the durable checkpoint loads all of it.

**Fix.** The drive counts the fragments in its ring. Their limit is what half of its memory can index. It reports the higher of the two fills, so
flush requests, backpressure and `status` follow without a new message. A takeover's repair ignores the limit.

**Cost.** One increment per fragment, and one comparison per append. A drive with less memory than a tenth of its log bridges a shorter outage.

**Rejected.** Counting only the resident entries: the drive would accept a backlog that it cannot replay.

**Test.** `LogRecoveryTest.IndexOfALogFullOfDiscardsFitsInHalfOfTheMemory`.

**Also measured.** An earlier build grew by 50 bytes per write in an outage. With eviction, the controllers grew by 9 bytes and a drive by 2.5.
