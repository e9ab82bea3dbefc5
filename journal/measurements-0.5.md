# Measurements of version 0.5

**At 250,000 writes/s on one shared 32-core AMD EPYC VM, writes can wait for seconds, and the 8 GB replay exceeds 10 s.** That load leaves the
busiest worker and the background CPUs little reserve, so a backlog drains slowly. Commit 8322777 and 0.2.0 alternately ran
`benchmarks/run.py reference:10 controller-killed:12 --warm-up 0` on a new VM. Every run verified all its data.

| | 0.2.0 | 0.5 |
|---|---|---|
| `reference`: thousand writes/s | 249, 250, 250 | 247, 249, 250 |
| p50, ms | 0.89, 0.76, 0.68 | 0.95, 1.30, 0.88 |
| p99, ms | 117, 3.0, 2.0 | 328, 586, 3.2 |
| CPUs stolen | 2.59, 0.50, 0.27 | 0.22, 0.47, 0.01 |
| `controller-killed`: stall, s | 2.3, 0.3, 0.5 | 0.3, 0.4, 1.0 |
| Replay, s | 11.5, 10.9, 9.5 | 11.3, 10.3, 11.1 |
| Thousand writes/s in the worst second from 3 s on | 238, 221, 249 | 201, 182, 212 |
| Longest write, with its wait in the load generator, s | 4.3, 6.5, 1.0 | 7.3, 7.2, 5.1 |
| CPUs stolen | 0.37, 0.15, 0.02 | 0.35, 0.32, 0.06 |

Version 0.5 is slower than 0.2.0. Its survivor had not caught up when any of these phases ended, so a longer phase could show longer writes.
[The journal](measurements-0.3-and-0.4.md) has earlier comparisons, in most of which 0.2.0 was faster. It also has the latest runs of
`pause-200ms`, and of `store-pause-5s` after `peak`, which are of version 0.4.
