# One pool of capacity

A shard's segments were all on the drive group of its log. With 512 MiB per drive, volumes of 1500, 100, 50 and 1000 MB got
ENOSPC at 47% of the advertised capacity, without a warning. The reference skew put 59% in one drive group and 48% in the
other, and the fuller one set the write amplification.

## Where the drive group is stored

It is in the low 8 bits of the segment number. A new field would have changed every chunk address, segment table and
checksum identity; the high bits would have broken the order of ids, on which the segment floor relies.

## Placement

Each store rotates over the drive groups by weights that follow the pool's fills, which it hears every 100 ms. Independent
random choices were rejected on paper: 250 segments per drive group differ by 6% by chance.

| Attempt | Result |
|---|---|
| Weights proportional to free space | Rejected on paper. Old drive groups are 95% used, so a new one would get 10 of 11 segments. |
| A bias of 25% per point of fill, at most a third | One volume that filled a 320 MiB array in about a second ended 4.3 points apart. It wrote a large part of the capacity between two updates, so the loop overcorrected. |
| **The same, with the gain limited by the unflushed bytes** | Under 3 points in that test, in 5 of 5 runs. |

`write_amplification_benchmark`, 32 shards under the reference skew at 250,000 writes/s: the fills differ by at most 1.2
points at 53% fill and 1.4 at 75%. Amplification at 53% is 1.40; the fuller drive group had 1.63 before.

## Rebalancing

A shard moves only what it holds beyond a drive group's share of the capacity, so the shards need no coordination and
cannot overshoot. `Pool.SpreadsDataToANewDriveGroupUnderLoad` overwrites a tenth of the data for 60 s after a third drive
group is added.

| Attempt | Difference after 60 s |
|---|---|
| Start after 2 s above 2 points | 4.9 points. Placement hid the imbalance with short-lived data, and restarted the delay. |
| Start by the mean over 1.6 s; victims by garbage, as in collection | 18 points, with fewer other passes. It moved young segments, which would have died anyway. |
| **The same, oldest segments first** | Under 3 points |

## The cost: a drive group beyond its budget

One volume with its log on drive group 0, 256 MiB, 1,000 requests/s with 70% reads. `dev` profile on a busy machine, with a
bucket latency of 20 ms plus a mean of 10 ms. One run of 8 s each; p50 and p99 in ms.

| Drives down in drive group 1 | Reads, a5c42ec | Reads, pool | Writes, a5c42ec | Writes, pool |
|---|---|---|---|---|
| 0 | 0.37, 1.3 | 0.46, 1.9 | 0.37, 1.0 | 0.44, 1.6 |
| 3 | 0.41, 2.4 | 0.54, 55 | 0.42, 3.4 | 0.46, 1.9 |
| 7 | 0.42, 1.6 | 1.8, 61 | 0.43, 1.6 | 0.42, 2.3 |

The first run of the first row had a read p50 of 21 ms. Small reads used the worker's log connections, which exist only for
the drive groups of its own shards, and fell back on the bucket. No test had failed, because the data was right.

## The capacity warning

Live bytes change only with a pass, so they could jump from under 75% to over 85%. The warning now also uses an upper bound
that counts every write since the last passes as new data. To keep overwrites from raising it, a pass is due before a shard's
unmerged data reaches its share of the distance to 75%. The first version had one threshold for the whole pool, which made
all 32 shards start their passes within 400 ms.

## Small segments

600 flushes of one block each left 601 segments. Segments under half the full size are now combined once there are 16 of them,
plus 1/16 of the shard. The first version measured a segment by its live bytes. That also took every ordinary segment under
50% live: with the threshold above, disk use at 53% fill swung up to 106% and amplification was 1.65.

## Space per volume

Counts from passes alone would leave a small volume in a large shard at 0 for hours. A cardinality sketch per run cannot
subtract discards, and a look-up per flushed block costs a drive read on a cold map. A read-only merge of one volume's key
range is exact, and is limited to about 5% of the time.

## Write buffer

Lending the whole buffer to one shard left 15 light shards with 0.31 of their share in a bucket outage, against 0.75. Beyond 4
shares, a shard therefore borrows only from shards without unflushed data.

## Preferring the drive group of the log

Reads from a shard's own drive group share the packets of appends, and would not suffer from another drive group's failure. The
commit "Prefer the drive group of a shard's log for its segments" builds this, and the next one removes it. At 75% fill:

| Largest preference; difference in fill at which it ends | Data on the log's drive group | Largest difference in fill |
|---|---|---|
| None (chosen) | 50% | 1.4 points |
| 0.9; 2.5 points | 80% | 3.9 |
| 0.9; 1 point | 72% | 3.3 |
| 0.9; 0.4 points | 66% | 3.6 |
| 0.7; 1 point | 70% | 2.9 |

The pool is 97% used, so such differences bring one drive group to its capacity. The gain for reads was not measured.
