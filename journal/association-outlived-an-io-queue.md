# An NVMe association outlived one of its I/O queues

**Found by** an independent model tester's history check. After resets that only the controller saw, requests stayed unanswered for
30 s while keep-alives succeeded. The cause is from the code, and that run was not repeated.

**Cause.** The end of an I/O queue's connection did not end its association, so nothing told the host that its commands were lost.

**Fix.** The association ends 4 s later, unless the host has shut it down. Ending it at once would break an orderly disconnect, which
closes the I/O queues first.

**Cost.** A client cannot close one I/O queue and keep the others.

**Test.** `NvmeAdminTest.ALostIoQueueEndsTheAssociationUnlessTheHostResetsIt`.
