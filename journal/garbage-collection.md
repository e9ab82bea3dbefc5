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

The greedy model gives 1.3 and 2.2 with all of the capacity in use. We measure 1.52 and 3.28 with 88% to 91% in use,
including segments in flight. The remaining lever is the target, at the risk of overfilling the disks.

## Hot and cold data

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
