# An NVMe handshake waited for commits of the catalog

- **Found by** an independent model tester, on separate VMs.
- **Symptom.** While 4 log devices of drive group 0 were slow, no host connected within 2 s.
- **Cause.** Each queue and each Identify reads the catalog, and a read waited for the update in progress, so that a failed update cannot apply after it.
- **Fix.** These reads need only the updates that have succeeded. They still confirm the leader, which takes no write to a log device.
- **Rejected.** Omitting one of the two reads before Connect leaves the many others.
- **Not changed.** NBD handshakes and reservation commands, which update the catalog themselves, and requests through a leader of release 0.6.
- **Test.** `CatalogOrderTest.NvmeHandshakeWaitsForNoCommitOnSlowLogDevices`.
- **Cost.** One wire field.
