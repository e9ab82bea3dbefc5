# Overlapping writes of one connection were reordered

**Found by** an independent model tester of the client protocols. A client pipelined 8 versions of a block on a new NBD
generation, and an earlier version remained in 11 of 200 trials.

**Cause.** A write that waited for its [proof](abandoned-write-proof.md) was passed by later ones, which the owner admitted
once an earlier proof had succeeded.

**Fix.** A connection that can need proofs submits a write only once its earlier overlapping writes have their results.
Holding new writes only during a proof is not enough: another queue's proof can succeed between two writes that are already
on their way.

**Cost.** Overlapping writes of one such connection commit one after the other, and each write makes one insertion in a
B-tree. Neither is measured.

**Tests.** `NvmeIoTest.WriteDoesNotPassAnOverlappingOneThatAwaitsItsProof`, and
`tests/reproductions/clients/overlapping_writes_are_reordered.py`.
