# Holds that were released in an outage filled the local disks

- **Found by** an independent model tester.
- **Symptom.** Stored bytes reached 102% of the pool with 4% live.
- **Cause.** The marker was dropped, but its capture stayed, and kept the segments of one checkpoint until their upload.
- **Fix.** A marker cancels its capture when it is destroyed.
- **Test.** `ReleasedPendingHoldsKeepNoSegments`.
- **Cost.** None.
