# Measurements of 0.6, and what the fixes of the data losses cost

**Result of the first measurement** ([later ones](#8-and-10-workers-on-0997e62c) follow). Commit 05a75e8 achieves 10% more than 0.5 at the reference load, by the medians, but did not sustain 250,000 writes/s in any run
of 40 s. The conclusion from [runs of 15 s on another VM](per-write-costs.md), that the array holds that rate again, does not hold on this one.

## Restore points

`store.flush_age=1h` suppresses the periodic [restore points](array-wide-restore-points.md), and flushes by age with them.

| | Default, 40 s | `store.flush_age=1h`, 15 s |
|---|---|---|
| Achieved, thousands | 247, 244, 246 | 248, 249, 250 |
| p99, ms | 2,621, 4,850, 3,604 | 1,343, 1,049, 7.6 |
| Server CPU per write, us | 102, 103, 101 | 99, 98, 96 |
| Write amplification | 1.41, 1.41, 1.41 | 1.33, 1.32, 1.31 |
| CPUs stolen | 0.31, 0.24, 0.04 | 0.03, 0.06, 0.02 |

The medians differ by 1% in rate, 4% in CPU time and 7% in write amplification. That probably overstates the cost: the shorter runs lost
less CPU time, and have less garbage collection in steady state. The p99s are not comparable, since a queue grows with time: the first default run had
reached 1,450 ms in its 15th second. Two of three runs fell behind without restore points too, so they are not the only cause.

## Other fixes

| Fix | Cost |
|---|---|
| Close detection; view confirmation | About 0.3 and 0.25 us of a worker's time per write, in an [earlier profile](per-write-costs.md) |
| [NBD sessions](nbd-sessions.md) | 2,136 short connections in 5 s caused 4,255 PUTs, 8,523 GETs and 25 restore points on a `dev` array, against 8, 35 and 1 without them. |
| [Fences of NBD hosts](exclusive-nbd-hosts.md) | One catalog commit at failover, which concurrent connections share. That entry has the timing. |
| All together, against e292d36 | An 11% lower median peak, [on another VM](per-write-costs.md) |

**Not measured:** restore points in runs of equal length, below saturation, or by their bucket requests; sessions and fences alone at the
reference load, or with a real bucket; the highest rate with a p99 under 1 ms; `controller-killed` on 0.5 on this VM; a real disk.

## Raw results

In order of execution, with `reference:40 peak:4` and `controller-killed:12 --warm-up 0`, in the set-up of [Performance](../docs/performance.md#method). [Benchmarking](../docs/benchmarking.md#scenarios) explains the columns.
Each array verified 8,589,922,304 bytes. The bare acknowledgment path had a p99 of 1,039, 1,009 and 1,139 us.

```
scenario offered achieved p50 p99 p99.9 max second volume delay cpu wa absorbed trend stolen
# e4468c1
reference 250000 222085 9279 20185087 21626879 21691445 21691445 21626879 19660799 113 1.47 1 -8 0.47 unsent=911336
peak qd2048 243196 4447 77311 130559 157464 97791 134143 - 105 1.64 1 251 0.33
peak qd8192 240563 5439 348159 753663 895182 671743 868351 - 109 1.51 1 230 0.3
# 05a75e8
reference 250000 247398 8159 2621439 2834431 2998743 2965503 2850815 1130495 102 1.41 1 0 0.31
peak qd2048 273664 4607 33791 52223 113768 40447 83455 - 99 1.49 1 113 0.15
peak qd8192 268508 16895 180223 272383 302207 214015 270335 - 98 1.43 1 0 0.27
# 05a75e8, store.flush_age=1h
reference 250000 248090 1567 1343487 1482751 1502732 1490943 1482751 443 99 1.33 1 3 0.03
# 05a75e8
controller-killed 250000 229102 33791 7405567 12713983 12749906 12713983 12713983 5799935 131 1.49 1 124 0.08 unsent=262995 stall_ms=672 stored_share=0.98 unflushed_gb=8.3 replay_s=12.2 flushed_s=15.9 catch_up_s=- readable_s=0.4 rate_after_3s=197266 p99_after_3s=12713983
# e4468c1
reference 250000 223648 15231 10682367 11665407 11708983 11708983 11665407 9699327 111 1.43 1 -2 0.12 unsent=718607
peak qd2048 232150 4319 73215 175103 285074 98815 257023 - 109 1.71 1 144 0.29
peak qd8192 234499 6463 397311 499711 614542 454655 598015 - 113 1.45 1 169 0.33
# 05a75e8
reference 250000 244496 5087 4849663 5210111 5261149 5242879 5210111 3440639 103 1.41 1 0 0.24 unsent=69111
peak qd2048 246335 5983 31103 41471 52411 35839 45567 - 104 1.44 1 7 0.37
peak qd8192 255534 15679 191487 307199 392996 247807 342015 - 103 1.43 1 -3 0.2
# 05a75e8, store.flush_age=1h
reference 250000 249480 2335 1048575 1310719 1347938 1318911 1318911 291 98 1.32 1 0 0.06
# e4468c1
reference 250000 236026 2927 10485759 11599871 11662902 11662902 11599871 9699327 107 1.43 1 -1 0.11 unsent=370004
peak qd2048 270184 3791 77823 126975 189449 86527 140287 - 98 1.51 1 199 0.02
peak qd8192 262589 5727 292863 454655 518769 337919 499711 - 101 1.53 1 265 0.03
# 05a75e8
reference 250000 246474 1727 3604479 3735551 3761328 3751935 3735551 2113535 101 1.41 1 0 0.04
peak qd2048 269497 2783 49151 83967 127539 66047 111615 - 97 1.45 1 0 0.04
peak qd8192 274928 11647 268287 573439 683390 372735 663551 - 99 1.5 1 167 0.02
# 05a75e8, store.flush_age=1h
reference 250000 250233 835 7647 15807 32119 15615 14335 191 96 1.31 1 1 0.02
```

## The merged speed work, part by part

Commit 7f25117 with temporary switches, alternated, in short runs (`fill-53:6`, `peak:3`) on a host whose speed drifted.

| Variant | p99, ms | Peak, thousands/s | CPUs of the stand-in |
|---|---|---|---|
| Everything on | 1,368, 5.7, 856 | 275, 335, 308 | 1.2, 1.0, 1.1 |
| Without connection balancing, staging buffers and early replies | 2,687, 414, 2,327 | 250, 309, 303 | |
| Without encryption | 22, 1.6, 8.7 | 303, 397, 321 | |
| Without the work on the stand-in (the switch overstates it) | 2,687, 5.3, 2.8 | | 4.5, 2.3, 2.3 |

A short `fill-75` achieved 250, 217 and 224 thousand writes/s with the work on collection, not sustained, and 200, 188 and 195 without; write
amplification was 2.9 to 3.0 against 3.2. In `database`, the work on bulk reads lowered the commits' p99 from 2.5, 2.6 and 2.4 s to 1.8, 2.0 and
1.4 s, and did not raise the backup rate. The work on recovery was not measured by itself.

## 8 and 10 workers, on 0997e62c

`reference:20 peak:3 fill-75:12`, alternated on one 32-core VM that ran nothing else. Each run verified 20.7 GB. The two further workers take
2 of the 8 background CPUs. They lower p99 in all six pairs, and raise the short peak by 3% to 9%, at which flush then falls behind.

```
workers scenario achieved p50 p99 p99.9 max second volume cpu wa trend stolen
8  reference   250141 711 1855 5791 19988 8255 5279 91 1.16 -2 0.17
8  peak-qd2048 357907 4543 21247 34047 65863 24575 44543 73 1.24 -16 0.52
8  fill-75     250217 811 4479 11583 38123 8703 12543 101 1.77 2 0.25
10 reference   250032 659 1255 5535 15811 5791 2495 100 1.17 2 0.07
10 peak-qd2048 373743 4735 23679 32127 105150 26239 85503 76 1.25 135 0.04
10 fill-75     249953 715 1687 12031 32960 12351 5727 108 1.78 3 0.03
8  reference   249956 679 1719 4575 18822 4703 3807 91 1.16 1 0.03
8  peak-qd2048 365411 4607 17407 28799 78154 21631 53247 72 1.24 6 0.07
8  fill-75     249997 795 4543 8639 19961 6751 7519 100 1.77 2 0.07
10 reference   249867 639 1095 2015 11098 1647 1287 99 1.16 1 0.05
10 peak-qd2048 377833 4351 23423 29823 36182 24703 31743 76 1.23 360 0.17
10 fill-75     249957 707 1695 3311 12606 2255 2319 109 1.78 38 0.08
8  reference   249946 739 2079 5951 26391 7103 4959 92 1.16 0 0.15
8  peak-qd2048 356018 4543 23039 35583 62096 26879 43263 74 1.24 -28 0.08
8  fill-75     249741 711 2415 5183 10249 5087 5183 100 1.75 -3 0.05
10 reference   250045 635 1759 9343 26997 11199 10047 100 1.16 2 0.01
10 peak-qd2048 387938 3999 22783 31871 49607 24191 39935 73 1.26 301 0.02
10 fill-75     250041 739 2015 3887 15355 3503 3039 108 1.79 5 0.06
```
