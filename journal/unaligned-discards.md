# Unaligned discards allocated blocks

**Found by** an independent model tester of the clients. Discards from an odd sector allocated space in a volume that was never written.

**Cause.** The end blocks of such a range are merged like partial writes, and flush stored the result even if it was all zeros.

**Fix.** Flush stores a tombstone for a merged block that is complete and all zeros.

**Cost.** A partial write of zeros to a hole leaves a hole.

**Test.** `tests/reproductions/clients/unaligned_discards_allocate_blocks.py`.
