# A client without volumes made `controller drain` refuse

**Found by** an independent model tester. One `nvme connect` of an unregistered host to one controller counted as a host with a single path.

**Fix.** Only a host that sees a namespace counts. **Cost.** None.

**Test.** `HealthTest.SinglePathOfAHostWithoutVolumesIsNoProblem`.
