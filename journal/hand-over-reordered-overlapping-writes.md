# A hand-over reordered overlapping writes

**Found by** an independent model tester of takeover. A plain NBD client pipelined overlapping writes. After most
hand-overs, one sector per volume held the earlier write.

**Cause.** A new owner defers retried pieces until it has read the log's headers, but admitted newer pieces at once.

**Fix.** A piece that overlaps a deferred piece of the same router and volume is deferred behind it.

**Cost.** Such a write waits for the replay of the headers, and stays charged to its router's window meanwhile. During the
replay each new write is compared with all deferred pieces. Neither is measured.

**Test.** `tests/reproductions/takeover/hand_over_reorders_overlapping_writes.py`.
