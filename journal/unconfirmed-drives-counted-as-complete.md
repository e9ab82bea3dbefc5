# A drive that had missed strips counted as complete

- **Found by** a review of the code. It was shown in a unit test, and not on real processes.
- **Symptom.** `drive replace`, and `drive can-stop` in a bucket outage, counted a drive that had not confirmed a shard's live set among the 5
  complete local disks. `status` already said `degraded`.
- **Cause.** Such a drive reports nothing to refill, because only the live set tells it which strips it has missed.
- **Fix.** Its local disk counts as incomplete until it has confirmed the live sets.
- **Cost.** The two commands can be refused briefly after a takeover.
- **Test.** `HealthTest.DrivesThatHaveNotConfirmedALiveSetCanLackStrips`.
