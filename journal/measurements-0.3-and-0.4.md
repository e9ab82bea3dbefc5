# Measurements of versions 0.3 and 0.4

## Version 0.4

**At 250,000 writes/s on one shared 32-core AMD EPYC VM, writes can still wait for seconds.** That load leaves the busiest worker and the
background CPUs little reserve, so a backlog drains slowly. Each pair of columns below alternated on a new VM. Every run verified all its data.

VM 3 compared commit 4fe4f0d with 0.2.0, by `benchmarks/run.py reference:10 pause-200ms:5 controller-killed:12`. VM 4 compared an earlier
build without and with the [bound on backlogged writes](survivor-fell-behind.md). There, only the build with it ran
`reference:8 pause-200ms:5 peak:6 store-pause-5s`, on an array of their own.

| | VM 3: 0.2.0 | VM 3: 0.4 | VM 4: without the bound | VM 4: with it |
|---|---|---|---|---|
| `reference`: thousand writes/s | 238, 250, 222, 250 | 241, 250, 250, 249 | | 250, 250, 250 |
| p50, ms | 1.5, 0.84, 12, 0.76 | 2.3, 1.0, 0.99, 1.2 | | 1.0, 0.85, 0.96 |
| p99, ms | 2,834, 3.0, 3,916, 2.2 | 1,892, 71, 2.4, 114 | | 4.3, 2.0, 5.7 |
| CPUs stolen | 0.08, 0.22, 3.6, 0.19 | 0.56, 0.05, 0.10, 0.92 | | 1.1, 0.11, 0.39 |
| `pause-200ms`: p99, ms | 9.9, 627, 3,523, 2.4 | 2,376, 397, 3.3, 1,180 | | 147, 4.9, 1,245 |
| `controller-killed`: stall, s | 1.9, 0.8, 2.3, 0.3 | 0.5, 0.7, 0.4, 0.4 | 0.6, 0.8, 0.4 | 0.4, 0.5, 1.1 |
| Replay, s | 11.8, 12.1, 13.2, 10.1 | 14.3, 15.1, 12.3, 11.3 | 11.2, 11.3, 10.9 | 10.9, 10.2, 12.0 |
| Thousand writes/s in the worst second from 3 s on | 215, 205, 207, 205 | 184, 160, 204, 215 | 181, 205, 182 | 238, 202, 225 |
| Longest write, with its wait in the load generator, s | 6.7, 3.3, 8.6, 6.7 | 6.6, 10.0, 5.8, 5.4 | 9.7, 9.5, 5.8 | 1.4, 6.3, 3.1 |
| CPUs stolen | 0.22, 0.06, 1.2, 0.11 | 0.23, 2.7, 0.04, 0.17 | 0.88, 0.41, 0.00 | 0.08, 0.01, 0.09 |
| `peak` at depth 8,192: thousand writes/s | | | | 254, 302, 294 |
| `store-pause-5s` after it: longest write, s | | | | 34, 17, 19 |
| Catch-up within 40 s | | | | None, none, none |

In the takeovers with writes of over 5 s, version 0.4 had not caught up when the phase ended, so a longer phase could show longer writes.

## Version 0.3 against 0.2

**Version 0.3 is slower than 0.2.0, and at 250,000 writes/s it falls behind more often.** Two new, shared 32-core AMD EPYC VMs each ran
`benchmarks/run.py reference:10 pause-200ms:5 controller-killed:12` three times per version, alternately. VM 1 also ran
`peak:6 store-pause-5s:10` before the takeover. Every run verified all its data. VM 2 ran commit d94ca95. VM 1 ran an earlier build, without the
[fix for backlogs of multipath clients](survivor-fell-behind.md).

| | VM 1: 0.2.0 | VM 1: 0.3 | VM 2: 0.2.0 | VM 2: 0.3 |
|---|---|---|---|---|
| `reference`: thousand writes/s | 249, 250, 250 | 250, 250, 250 | 250, 250, 250 | 250, 250, 204 |
| p50, ms | 0.85, 0.67, 0.62 | 0.92, 0.82, 1.00 | 0.66, 0.75, 0.70 | 0.95, 0.96, 111 |
| p99, ms | 41, 2.0, 2.3 | 2.5, 6.4, 6.5 | 1.7, 2.5, 1.4 | 12, 20, 7,668 |
| CPUs stolen | 0.98, 0.01, 0.00 | 0.01, 0.01, 0.44 | 0.08, 0.36, 0.10 | 0.19, 0.13, 0.61 |
| `pause-200ms`: p99, ms | 815, 2.4, 379 | 5.3, 2.5, 3.6 | 2.0, 2.8, 1.7 | 202, 4.0, 4,588 |
| `controller-killed`: stall, s | 1.7, 0.5, 0.2 | 0.3, 0.8, 0.6 | 0.7, 0.2, 0.5 | 0.5, 0.8, 0.4 |
| Replay, s | 11.8, 9.9, 9.5 | 9.3, 9.5, 9.6 | 10.0, 9.7, 10.7 | 10.9, 11.3, 10.5 |
| Thousand writes/s in the worst second from 3 s on | 248, 246, 246 | 250, 186, 188 | 240, 249, 217 | 225, 185, 194 |
| Longest write, with its wait in the load generator, s | 2.8, 0.8, 0.6 | 1.1, 9.1, 9.6 | 2.3, 0.5, 4.5 | 5.9, 9.7, 5.1 |
| `peak` at depth 8,192: thousand writes/s | 258, 297, 324 | 261, 299, 295 | | |
| `store-pause-5s` after it: longest write, s | 31, 2.1, 0.7 | 23, 5.4, 12 | | |
| Catch-up, s | None, none, none | 31, none, none | | |

In the takeovers with writes of over 5 s, the survivor had not caught up when the phase ended.

## A development build of 0.5

Commit 2157a8f, alternated with 0.2.0 on one VM by the method of [Performance](../docs/performance.md). The VM lost far more CPU time during its runs.

| | 0.2.0 | 2157a8f |
|---|---|---|
| `reference`: p99, ms | 1.7, 5.4, 1.6 | 2,114, 31, 4,719 |
| CPUs stolen | 0.18, 0.71, 0.14 | 2.15, 1.85, 2.09 |
| `controller-killed`: replay, s | 11.1, 10.4, 11.0 | 12.4, 13.6, 13.2 |
| Longest write, s | 4.1, 1.4, 1.6 | 5.4, 6.3, 9.2 |

Commit 510703c, a later build, by the same method:

| | 0.2.0 | 510703c |
|---|---|---|
| `reference`: thousand writes/s | 250, 242, 250 | 250, 236, 242 |
| p50, ms | 0.77, 1.5, 0.76 | 0.96, 1.7, 1.7 |
| p99, ms | 2.5, 1,425, 3.5 | 5.2, 1,909, 1,286 |
| CPUs stolen | 0.19, 0.37, 0.04 | 0.14, 0.12, 0.57 |
| `controller-killed`: stall, s | 0.9, 0.9, 0.4 | 0.5, 0.6, 0.7 |
| Replay, s | 12.0, 13.5, 10.5 | 11.3, 11.0, 12.8 |
| Thousand writes/s in the worst second from 3 s on | 215, 157, 197 | 194, 158, 178 |
| Longest write, with its wait in the load generator, s | 9.2, 11.3, 5.8 | 6.0, 9.6, 9.3 |
| CPUs stolen | 0.54, 0.13, 0.01 | 0.09, 0.04, 0.31 |
