# Segments of 12 data and 2 parity strips

At 75% fill, collection rewrote each block almost twice more, and the array fell behind 250,000 writes/s. Half of the strip
threads' time is copies and checksums, near the floor of [the bulk path](bulk-path.md), so the gain had to come from fewer bytes.

## Decisions

| Subject | Choice | Reason |
|---|---|---|
| Where the width is stored | A bit of the segment id | A drive repairs a strip from its key alone. |
| Capacity | The stored bytes, plus what the free space holds at the configured width | A fixed 12 disks would overstate an array with narrow segments. |
| Old segments | Rewritten without garbage only from 60% live data on | A full array of cold data would otherwise never gain the space. |
| Maintenance | At most 2 drives of a pair | A third sends reads to the bucket. |

## The default

The reference array on a 32-core AMD EPYC VM, three alternating runs each, with phases of 3 to 8 s after a warm-up of 14 s. The
first run at width 7 had up to 0.4 CPUs stolen, and the others at most 0.1. Width 14 includes the two kept changes below.

| | Width 7 | Width 14 |
|---|---|---|
| `fill-75`: thousand writes/s | 159, 211, 196 | 250, 250, 250 |
| Its p99 | 7.0, 5.1, 7.0 s | 3.0, 3.5, 36 ms |
| Its write amplification; with parity | 2.74; 3.84 | 1.78; 2.08 |
| `fill-53`: background CPUs | 4.9, 4.9, 5.1 | 3.7, 3.5, 3.4 |
| 420,000 writes/s offered: thousands achieved | 349, 352, 367 | 347, 368, 382 |
| Its background CPUs; growth of the unflushed bytes | 6.9 to 7.2; 220 MB/s | 5.6 to 6.2; none |
| 70% reads at 150,000/s: read p99, ms | 59, 2.1, 1.3 | 1.6, 4.0, 1.5 |
| With `pause-200ms-reads` | 1.6, 1.7, 1.0 | 1.8, 2.0, 1.4 |
| With `two-drives-down-reads` | 2.7, 3.1, 2.2 | 9.3, 3.7, 3.6 |
| `refill`: MB/s | 693, 752, 573 | 781, 762, 748 |
| Its write p99, ms | 4.0, 1.9, 20 | 1.6, 2.0, 1.8 |

Width 14 is the default: only it holds the rate on a full array. It pays in degraded reads. Other strip sizes were not compared.

## Smaller changes

The simulated figures are from `write_amplification_benchmark --size-divisor 8 --overwrites 2` at width 14 and 53% fill.

| Change | Result | Kept |
|---|---|---|
| Passes of 20% of the allowance, not 10% | Simulated: 10% fewer PUTs and a third fewer map bytes; the peak use rises 0.4 points, and 1.1 at 80% fill | No: the write buffer of a large pool cannot absorb the peak. |
| Half the pipeline reserve | Simulated: amplification 1.22 to 1.19; peak use 94.6% to 97.3% | No |
| The smallest pass follows the width | Not measured by itself | Yes |
| Victim reads of 256 blocks per strip | Not measured by itself | Yes |

## After the shared log stream

One run each on the shared 32-core VM, with 0.01 CPUs stolen, at 250,000 writes/s and width 14:

| | Result |
|---|---|
| `fill-80`, 8 s after a warm-up of 8 s | 250,000 writes/s; p99 851 us; write amplification 1.99 |
| `refill-degraded`, 1.4 GB, with `drive.refill_min_rate` raised from 550 to 750 MiB | 901 MB/s; write p99 839 us, against 699 us undisturbed |

## Tests that the default broke

None showed a fault of wide segments, although two looked like one.

- Reads stalled in a bucket outage because the test also killed 2 drives of each drive group, which is 4 of a pair.
- A hold did not wait for a removed strip. A flush of 64 KiB is two thirds padding in 12 strips, so collection had replaced the segment.
