# A rollback let a mounted NVMe host corrupt the volume

**Found by** an independent model tester. A Linux host had lost both connections for 8 s, so the rollback needed no `--force`. The host reconnected, found the
same namespace, and wrote its cached metadata: "Corrupt inode bitmap". A forced rollback had the same effect on a connected host.

**Cause.** Only open connections count as attachments, and the namespace outlived its contents.

**Fix.** Every rollback gives each grant a [new namespace id](namespace-id-per-grant.md), so the old device fails its I/O and is replaced. A loopback client whose NQN is not
registered has no grant, and still sees the data change.

**Test.** `NvmeAccessTest.WriteForTheContentsBeforeARollbackIsRefused`. **Cost.** A program that keeps the device open across a forced rollback must open it again.

**What remains, by design of `--force`.** Without a new id, a mounted host writes its cache into the new contents. That is so at feature version 1, which
cannot store the ids, and for an unregistered loopback client, whose documented namespace id is the volume's. Such a client also keeps writing while
the shards switch one by one, so the undo snapshot of several volumes can be inconsistent. Without `--force` the rollback is refused while it is attached.
Tests: `NvmeAccessTest.ExpectedFailureCachedWriteApplies*` and `ExpectedFailureUnregisteredLoopbackClient*`.
