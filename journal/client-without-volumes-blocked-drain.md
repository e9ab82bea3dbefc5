# A client without volumes made `controller drain` refuse

**Found by** an independent model tester. One `nvme connect` of an unregistered host to one controller counted as a host with a single path.

**Fix.** Only registered hosts and loopback clients count. **Cost.** None.

**Test.** `HealthTest.SinglePathOfAHostWithoutVolumesIsNoProblem`.
