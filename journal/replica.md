# A continuous replica in a second bucket

Surviving the loss of a region needed a nightly copy under a hold, so hours of writes were at risk.

## What is copied

| Option | Bytes per written byte | Verdict |
|---|---|---|
| The strips of each restore point | 1.4 at 53% fill, 2.1 at 75%: the measured write amplification times 14/12 | Built. The restore, its verification and the export work unchanged, and serve before they copy. |
| Only the data strips | A seventh fewer | No: one corrupt object would lose data, and verification would always report missing strips. |
| Only the new writes | 1.0 | No: it needs a replay of 88 TB per day, or a second array. It would save $21,000 to $58,000 a month at the full rate (computed). |
| The bucket's own replication | As the first | No: objects arrive in any order. |

In the benchmark the replica received 70 to 93% of the first bucket's bytes, because the small pool replaces segments between two restore points. A large one does not.

## Decisions

| Subject | Choice | Reason |
|---|---|---|
| The pin | In the owners' memory | Keeping the manifest in the first bucket has a race: a deletion that has already searched for manifests skips the one that it still knows as published. A lost pin only repeats a copy. |
| Proof of a copy | A listing by the leader | A drive with another `[replica]` reports success too. It costs at most one LIST per PUT. |
| Resumption | The block maps of the replica's newest manifest | A whole listing has 13,300 pages at 950,000 strips per drive. |
| Retention | The segment floor of the oldest manifest | It needs one manifest and no fence. |
| Channels | Its own | On the links of flush, a slow replica would make the drives look late. |
| Health | A warning | `degraded` would block rolling restarts during an outage of another region. |

## Measurements

125,000 writes/s on a third of the reference array, with every restore point copied. Three alternating pairs of 9 s on one array:

| | With copies | Stand-in stopped |
|---|---|---|
| p99, us | 623, 599, 667 | 611, 659, 631 |
| p99.9, us | 1783, 947, 1495 | 891, 1087, 1263 |
| Busy share of a strip thread | 10% | 7 to 8% |

`ReplicaTest` fails if the pin is removed, if the manifest precedes the strips, or if the sweep ignores the floor.

## A wrong guess

The lag first came from the ages that the shards report. 20 seeds passed, and 14 of 405 more restored less than the lag promised. An age can be too low, for example after a takeover
that follows a first write. The lag now counts from the last poll at which every log ended at the restore point, which left 2 of 606 seeds. Those
were the rounding of the clock to milliseconds.

Seed 119 later showed a third cause: a follower answered with the last report of a silent leader, whose lag was 0.4 s old. It now uses its own copy of the
leader's progress while the leader is silent. Using that copy always would make the lag of an idle array depend on both controllers' clocks.
