# What the fixes of 0.7 cost

Each comparison alternated b453c140 and the candidate on a 32-core AMD EPYC VM that ran nothing else, with 0.6 first in each pair.
Three pairs for 5c85118c, with `reference:40 database:15 --warm-up 0`:

| | 5c85118c | b453c140 |
|---|---|---|
| `reference` p99, ms | 1.81, 3.54, 3.82 | 3.57, 1.11, 2.35 |
| CPUs stolen in it | 0.13, 0.35, 0.22 | 0.32, 0.00, 0.20 |
| `database` p99, ms | 16.6, 23.2, 32.6 | 14.3, 6.5, 23.6 |
| Its bulk rate, MB/s | 291, 324, 266 | 304, 369, 335 |

Four pairs for ad8f0da9, with `reference:10 database:20 --warm-up 0`:

| | ad8f0da9 | b453c140 |
|---|---|---|
| `reference` p99, ms | 1.55, 1.22, 1.41, 1.35 | 1.51, 1.13, 1.17, 1.10 |
| `database` p99, ms | 25, 16, 20, 330 | 16, 14, 100, 25 |
| Its bulk rate, MB/s | 249, 332, 268, 336 | 295, 347, 312, 370 |

- **The bulk rate of `database` was lower in all 7 pairs, by 4% to 21%.** The p99s of both scenarios were higher in 6 of 7, though single runs vary by more than the difference.
  Server CPU per write is unchanged.
- Reading the read path's changes showed no added work. The cause was [more hedged rebuilds](rebuilds-overloaded-busy-workers.md). With that fixed, the median bulk rate is 337 MB/s, against 0.6's 320.
- A grant of 8,192 volumes takes 0.30 s in place of 0.19 s (12 commands each, on a `dev` array).

## The later fixes

Three pairs, with b15b364e first in each, and `reference:20 database:12 --warm-up 0`. At most 0.03 CPUs were stolen.

| | 49ecbd60 | b15b364e |
|---|---|---|
| `reference` p99, ms | 1.49, 1.30, 1.04 | 1.22, 1.14, 1.08 |
| Its p99.9, ms | 11.9, 2.0, 2.5 | 2.3, 2.0, 1.7 |
| `database` p99, ms | 3.1, 10.9, 3.8 | 49.4, 4.3, 3.9 |
| Its bulk rate, MB/s | 447, 433, 464 | 243, 397, 513 |

The p99 of `reference` was higher in two pairs of three, in which the load generator's own delay was higher too (273 and 197 us, against 164 and 120).
Its p50 and the CPU per write are unchanged. Three pairs do not show whether this is a cost.
