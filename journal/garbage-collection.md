# Garbage collection policy

Shards of a group share its disks, differ 5-fold in size, and hear of each other's use only every 100 ms. They must stay
within capacity at the least write amplification (WA). All figures are single runs of `write_amplification_benchmark`.

## How much garbage a shard may keep

The first policy gave each shard a share of the group's garbage, plus 3 times the distance of the group's stored bytes
from a 90% target. I expected the feedback to hold the group at the target. It oscillated between 73% and 98%. A pass
raises stored bytes before it lowers them, because survivors exist twice until their victims are deleted. That cut every
other shard's allowance, so all 16 started together, overshot, and then idled together.

The second policy divides the spare space by live bytes, which are steady. Feedback acts only below 82%, to lend the
share of idle shards, and above 95.5%. Each allowance has 10% jitter, and a pass removes 18% of it instead of 33%. These
changes were made together with a 92% target, and were not measured one by one. The second column also comes from
shorter runs (`--overwrites 1.5`); longer ones gave 1.52 in the first row.

| Uniform traffic | First: WA, peak disk use | Second |
|---|---|---|
| 53% fill, 125,000 writes/s | 1.60, 100.0% | 1.53, 91.6% |
| 53% fill, 250,000 writes/s | 1.74, 106.7% | 1.54, 93.5% |

A shard alone in its group at 75% fill still reached 108% in a unit test: a second pass relocated while the victims of
the first awaited deletion. A pass now waits for its shard's deletions, and relocates at most half of its share of the
free space. WA at 53% did not change; at 75% it went from 3.22 to 3.27.

That policy gave 1.52 and 3.28 with 88% to 91% of the capacity in use. It passed in simulated time, and failed on the
running array: see [overload](overload.md). The third policy lets flush wait for space, so the write buffer is the safety
margin and the disks need less. Its target is a mean of 95.5%, less a reserve of 4 times the group's unflushed bytes, which
by Little's law follow the rate and the storage latency. The threshold of each pass is drawn over the whole amplitude of
the cycle, so that shards that fill together do not stay in phase.

| Uniform traffic, one group | Second: WA, mean disk use | Third |
|---|---|---|
| 53% fill, 125,000 writes/s | 1.52, 88.5% | 1.42, 93.7% |
| 59% fill (the fuller group of the reference benchmark), 125,000 writes/s | 1.77, 89.5% | 1.63, 93.8% |
| 75% fill, 60,000 writes/s | 3.28, 91.3% | 2.85, 94.1% |

## The gap to the greedy model

The model solves `u = exp(-(1 - u) * stored / live)`, and WA is `1 / (1 - u)`. The gap is the capacity that it may use:

| Capacity that holds settled segments | 100% | 95.5% | 93% | 92% | 90% | 88% |
|---|---|---|---|---|---|---|
| 53% fill | 1.31 | 1.36 | 1.40 | 1.41 | 1.45 | 1.49 |
| 75% fill | 2.20 | 2.52 | 2.78 | 2.90 | 3.19 | 3.57 |

Without the map's 0.01 and 0.03, the measured 1.42 and 2.85 are the model at 92% to 93%. Of the other 7% to 8%, about 1.5%
holds segments in flight, and the rest covers the sum of 16 cycles, which peaks 3% to 4% above its mean. Smaller passes would
flatten that, but each merges the whole map: merges already take about 0.8 us per write, against roughly 1 us for 0.1 of WA.

The reference benchmark's skew puts 59% in one group and 48% in the other. On the running array WA was 1.44 at 250,000
writes/s, and 1.55 to 1.65 under overload, when the reserve is at its maximum.

## 250,000 writes/s at 75% fill

A stored block costs 11.5 us of background CPU, two thirds of it in the kernel, and the background threads saturate at about 7 of
their 8 CPUs. That allows 610,000 blocks/s, so WA must be under 2.44. The model's floor is 2.20, and segments that are being
written or deleted take about 3% of the capacity, which makes it 2.4. Policy alone therefore cannot reach the rate.

| Simulated, 32 shards in one pool | WA | Disk use: mean, peak |
|---|---|---|
| The pool, with a target of 96.5% and passes of 18% of the allowance | 2.85 | 95.9%, 99.3% |
| Passes of 10%; of 6% | 2.86; 2.88 | 95.8%, 98.0%; 95.8%, 97.3% |
| Target 97.5% | 2.73 | 96.8%, 99.2% |
| That, and flush up to 99% | 2.73 | 96.7%, 99.4% |
| Target 98.5%, passes of 10% | 2.66 | 97.5%, 99.4% |
| Target 99%, flush up to 99.5%, passes of 6%, twice the budget | 2.62 | 98.0%, 99.5% |
| **Target 98%, passes of 14%** | **2.68** | 97.1%, 99.3% |

The higher target works because the write buffer absorbs the peaks. A buffer of 2 GiB cannot do that for 160 TB, so a large pool
keeps 96.5%; its reserve is smaller instead.

At twice the rate, a reserve of at most 20% of the spare space throttled writes 64% of the time, and 28% did so 8% of the time. The
shards then fell into phase and filled the disks to 106%. Limiting their budgets to half of the free space plus 2.5% of the capacity
gave 103%, as before these changes, for a third more passes. With 1.5% it was 100.6%, for 80% more passes.

| Running array, one run each | Achieved | WA | p99 |
|---|---|---|---|
| a5c42ec, as reported | 180,000 to 216,000 | 3.3 | 6 to 8 s |
| The pool, with the profiler | 199,000 | 2.91 | 7.6 s |
| The chosen constants | 206,000 | 3.01 | 9.4 s |
| The same, 200,000 offered | 200,000 | 3.01 | 2.3 ms |

With saturated CPUs every step takes longer, the reserve stays at its maximum, and the simulated gain does not appear.

## Hot and cold data

These figures are for the second policy. With the third, the chosen row is 1.15 and 1.77.

Survivors always go to segments apart from fresh writes; mixing them was not built. With 90% of the writes on 10% of the
blocks, and `u` the live fraction of a segment:

| Victim choice | WA at 53% | WA at 75% |
|---|---|---|
| Greedy (lowest `u`) | 1.38 | 2.69 |
| Greedy, survivors written in order of their segments' age | 1.37 | 2.67 |
| With that order: `(1 - u) / (1 + u)` times segments written since | 1.26 | 1.98 |
| times the square root of that | 1.16 | 1.96 |
| times the square root of the number of newer live segments | 1.17 | 2.10 |
| **times the number of newer live segments** | **1.17** | **1.94** |

Sorting survivors by age, which I expected to matter, gains almost nothing. Weighing age in the choice halves the bytes
relocated, and costs nothing under uniform traffic (1.52 and 3.28 either way). The count of newer live segments needs no
stored time, and works across epochs. A short skewed run showed 1.04 for greedy: cold data needs many overwrites of the
working set to reach steady state.

## Deletions in flight

`StaysWithinCapacityWhileABacklogDrains` failed on 10 of 60 seeds. In those runs the local disks peaked at 98.4% of the capacity,
and the bucket at 102.5%. A batch of deletions, 7% of the capacity on seed 1, counted as free when it was sent, and uploads into
that space finished before the bucket had deleted the objects.

| Option | Result |
|---|---|
| Bound only the local disks in the test | Rejected: docs/operations.md sizes the bucket by the capacity. |
| Count the whole batch until the response | Not rerun. overload.md has 455,000 and 457,000 writes/s for it, against 454,000 and 479,000. |
| **Release at most 1% of the shard when the batch is sent** | 200 of 200 seeds pass. |

Accounting is unchanged for a shard of at least 3,200 full segments, where 1% covers a batch of 32. The throughput of smaller
shards was not measured.

[A nearly full array](nearly-full-array.md) continues this entry, and replaces its rule for deletions and its reserve.
