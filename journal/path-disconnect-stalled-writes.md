# `nvme disconnect` of one path stalled writes for 30 s

**Found by** an independent model tester of the client protocols, on Linux 6.1.

**Cause.** New writes use the other path at once, so those that remain on the old one need a [proof](abandoned-write-proof.md). Linux
answers no notice on a path that it is deleting, and waits for those writes until its I/O timeout.

**Fix.** Linux also stops that path's keep-alives. Once one is overdue, unproven writes get Internal Path Error, and the host
sends them on its other path. A fixed timeout for proofs would also fail the writes of a host that is merely slow.

**Cost.** The writes still wait for about the keep-alive timeout.

**Test.** `NvmeIoTest.UnprovenWritesGetAPathErrorOnceKeepAlivesStop`.
