# Promises that 0.6 made weaker than 0.5, and which of them stay so

An independent model reviewer compared the two releases' documents. Each weakening is either restored in 0.7, or has a reason here.

| Weakening | In 0.7 | What it bought, or why it stays |
|---|---|---|
| A write is acknowledged on 4 log devices, with a fifth proving liveness | Stays | 4 holders survive the failure budget. A simulated p99 of [612 us instead of 904 us](commit-on-a-later-append.md). |
| With 12+2 segments, reads need the bucket from 3 failed drives of 14 | Stays | At 75% fill, [250,000 writes/s instead of 159,000 to 211,000](segment-width.md), and a fifth more capacity. Width 7 remains a setting. |
| Data from before an outage could be lost with the bucket's objects and 3 local disks | Restored | Once the local disks are full, writes continue only in the log. |
| A hold only listed names and sizes | [Restored](hold-with-corrupt-objects-again.md) | A hold takes as long as a refill. |
| A connection from before a host's first secret kept its access; a detached CSI device reached another volume | Restored | |
| An outage with further failures, or a bucket with 200 ms requests, can stall writes | Open bug | Nothing was bought. See [the reserve for a slow bucket](slow-bucket-reserve.md). |
| 3 copied or moved logs need `force-takeover`; no spare acts with 3 failed local disks | Stays | Proceeding can [serve old logs](disk-identity.md), or [discard the last copies of strips](spares.md). |
| The restore point reached 19 s while `healthy`; the replica's reported points could be wrong, and its garbage unbounded | Restored | A slow bucket makes the array `degraded`. |
| Locks omitted deleted volumes; damaged snapshots went undetected | Restored | |
| A clone is outside its source's group quota | [Open bug](clone-outside-group-quota.md) | |
| Known issues became limits of the fault model | Partly restored | A revoked NVMe write no longer applies after a new grant. Each remaining [limit](../docs/guarantees.md#limits-of-the-fault-model) has its reason. |
| The latency and replay targets are missed | Open bug | See [where the time goes](where-the-time-goes.md). |
| Linux 6.1's default timeouts exceed 10 s | Stays | [The timers are the host's](host-failover-timeouts.md). |
| No long fault run of the release | Restored | See [the results](../docs/guarantees.md#results). |
