# Overlapping writes of one connection were reordered

**Found by** an independent model tester of the client protocols. A client pipelined 8 versions of a block on a new NBD
generation, and an earlier version remained in 11 of 200 trials.

**Cause.** A write that waited for its [proof](abandoned-write-proof.md) was passed by later ones, which the owner admitted
once an earlier proof had succeeded.

**Fix.** Each result carries a counter of the owner's refusals. A write that overlaps an unfinished one of its connection is
admitted only if that counter has not changed since before the earlier one was submitted. Otherwise it waits for that write's
result. Holding new writes only during a proof is not enough, because another queue's proof can succeed between two writes
that are on their way. The first version always waited: 100 pipelined commits that each rewrote a sector took 555 ms, against
15 ms.

**Cost.** Overlapping writes of over 64 KiB wait for their predecessors. Each write makes one insertion in a B-tree, and
forwarded pieces and results have 8 more bytes. None of these is measured.

**Tests.** `WriteSequencerTest`, `NvmeIoTest.WriteDoesNotPassAnOverlappingOneThatAwaitsItsProof`, and
`tests/reproductions/clients/overlapping_writes_are_reordered.py`.
