# Overfilled local disks stopped reads in a bucket outage

**Found by** an independent model tester of the core, first as a read stall of 40 s in a long fault run.

**Symptom.** With 75% live data on drives of 80 MiB and unthrottled overwrites, `status` often showed strips that did not fit
in `drive.data_capacity`. If the bucket stopped then, a read waited for the whole outage, with every node running.

**Cause.** The shards divide the free space by figures that are up to 200 ms old. Each may also write one whole segment,
and relocate one victim, however little is free: that is what keeps collection from a deadlock. All 7 drives of a drive group then
reach their capacity together. They uploaded the strip and dropped it, so the segment was committed with its only copy in the bucket.

Two further errors made the excess grow with the pool. A pass in steps counted only its current step as stored, and passes that
started together could exceed the free space by up to 1.7% of the capacity.

**Fix.**

- A drive keeps the strips that exceed its capacity in memory, up to 512 MiB, serves reads from there, and moves them to the
  local disk without the bucket. They still count as missing, so `status` stays `degraded`. Nothing new waits for space.
- A pass counts the output of its later steps as stored.
- The relocation budgets together exceed the free space by at most 1 GiB. Pools under 60 GiB are unaffected.

**Cost.** Up to 512 MiB of memory on a drive. `write_amplification_benchmark --overwrites 1 --size-divisor 16` was patched to act as
a large pool, with steps of 1 MB and 0 in place of 1 GiB. One run each, before and after:

| Fill, writes/s | Amplification | Peak disk use | Time with backpressure |
|---|---|---|---|
| 75%, 250,000 | 2.89, 2.91 | 100.4%, 99.0% | 0, 0 |
| 80%, 60,000 | 3.50, 3.50 | 97.6%, 98.0% | 0, 0 |
| 84%, 30,000 | 4.90, 4.88 | 97.0%, 97.1% | 0, 0 |
| 80%, 250,000, without the limit on budgets | 3.84, 3.88 | 100.0%, 100.3% | 51%, 56% |

**Tests.** `CapacityOverflow.*`, `SteppedCollection.CountsTheOutputOfLaterStepsAsStored` and `RelocationBudget.*`. The tester's script stalled in
its 14th outage with drives of 80 MiB, and in its 2nd with 32 MiB. With the fix, 20 outages passed at each size.

| Rejected on paper | Why |
|---|---|
| A segment waits until its drives have space | A waiting job holds down the segment floor, and so the deletions that would free the space. |
| Drives exceed `drive.data_capacity` on disk | The file system may have no more. |
| A margin of two segments per shard | It is 10% of the tester's pool, which leaves almost no room for garbage at 85% fill. |

**Still open.** A segment is only in the bucket until space is freed if 3 of its drives restart while it is in their memory
(`ExpectedFailureSegmentsAreReadableInABucketOutageAfterTheDrivesRestart`), or if the excess is over 512 MiB per drive
(`ExpectedFailureDriveKeepsAnExcessOfOver512MiB`). A backlog that is
flushed into a full pool can reach that, as can a pool in which [collection has stopped](offline-garbage-stalls-other-volumes.md).
