# What the fixes of 0.7 cost

Each comparison alternated b453c140 and the candidate on a 32-core AMD EPYC VM that ran nothing else, with 0.6 first in each pair.
[Performance](../docs/performance.md#07-against-06) has four pairs for ad8f0da9. These three are for 5c85118c, with `reference:40 database:15 --warm-up 0`:

| | 5c85118c | b453c140 |
|---|---|---|
| `reference` p99, ms | 1.81, 3.54, 3.82 | 3.57, 1.11, 2.35 |
| CPUs stolen in it | 0.13, 0.35, 0.22 | 0.32, 0.00, 0.20 |
| `database` p99, ms | 16.6, 23.2, 32.6 | 14.3, 6.5, 23.6 |
| Its bulk rate, MB/s | 291, 324, 266 | 304, 369, 335 |

- **The bulk rate of `database` was lower in all 7 pairs, by 4% to 21%.** The p99s of both scenarios were higher in 6 of 7, though single runs vary by more than the difference.
  Server CPU per write is unchanged.
- The cause was not traced. Reading the changes to the read path showed no added work beyond one timer per shard. The next step is a bisection on the bulk rate, which varies least.
- A grant of 8,192 volumes takes 0.30 s in place of 0.19 s (12 commands each, on a `dev` array).
