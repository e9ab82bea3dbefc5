# `status` advised both a restart and none

**Found by:** an independent model tester of the operator's tools.

**Symptom:** For a node at another bucket, one problem said "Recovery needs no restart" and the next "restart them".

**Cause:** The advice for failing requests ignored the node's bucket identity.

**Fix:** It omits that sentence if a failing node reaches another bucket.

**Cost:** None.

**Test:** `HealthTest.NodeAtAnotherBucketNeedsARestart`.
