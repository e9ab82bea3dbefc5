# One second of hung deletions stalled writes

- **Found by** a review of the code.
- **Symptom.** Deletions that arrived in a fault of 1 s took 15 s, and their segments counted as stored meanwhile. On a local array with 16 MiB drives,
  32 MiB logs and overwrites at 75% live data, the longest write took 8.7 s, against 0.5 s without the fault.
- **Cause.** A drive repeats a deletion once, and only with credit. The controller takes a slow majority of drives for a slow bucket, and waits.
- **Fix.** While a drive has not answered, the controller sends the deletions itself after 3, 6, 9 and 12 s, unless it has seen the bucket change.
  The longest write then took 3.3 s. Each figure is from one run.
- **Cost.** Up to 4 more requests per object while deletions take over 3 s.
- **Tests.** `RetryTest.HungDeletionsEndSoonAfterTheFault` and `HungDeletionIsNotRepeatedInAReplacedBucket`.

| Rejected by reasoning | Why |
|---|---|
| The drive repeats deletions as it does uploads | It would continue in a [backup copy that replaces the bucket](deletion-used-an-outdated-listing.md). |
| The drive fails a deletion after a timeout | In a longer fault, the controller's attempts hang instead. |
