# Comparison with Ceph RBD and Vitastor

## Problem

Each system publishes figures from its own client and hardware. A comparison needs one machine, one client and one method.

| Client | Result |
|---|---|
| One NBD client against each system | Not used. This kernel has no NBD driver, and a gateway in front of each peer would add a hop that the peers do not need. |
| fio with each system's own engine, and otherwise the same options | Chosen. Every system gets its usual client library. |

## Method

One system at a time, new for each run, in its own network namespace with only loopback, on a 32-core AMD EPYC VM with
128 GiB. All files are on tmpfs. The scripts that build and start the peers are not part of this project.

| System | Configuration | fio engine |
|---|---|---|
| vdarray | `saltmarsh`: 14 drives, checksums, injected log latency of about 230 us, flush to the object store stand-in, and garbage collection | `nbd`, to each volume's owner at the start of the fio run |
| Vitastor 3.0.8 | 14 OSDs of 3 GiB, 3 replicas, 256 PGs, `immediate_commit=all`, no checksums, no injected latency; etcd 3.4.23 | `libfio_vitastor.so` |
| Ceph 16.2.15, from Debian 12 | 14 BlueStore OSDs of 3 GiB, 3 replicas, 512 PGs, tcmalloc, no RBD cache, no injected latency | `rbd` |

Vitastor was built with older revisions of its `json11` and `cpp-btree` submodules than it pins, as those were not
available, and with two small changes to `json11` that let it compile. fio is 3.33. Against vdarray it stays off the CPUs
on which the nodes poll; against the peers nothing is pinned.

There are 16 volumes of 512 MiB, written once, and one fio thread per volume. After 6 s of warm-up, each load runs:

```sh
fio --thread --direct=1 --refill_buffers --randrepeat=0 --norandommap --lat_percentiles=1 --group_reporting \
    --rw=randwrite --bs=4k --time_based
```

| Load | Further options | Duration |
|---|---|---|
| `depth 16xN` | `--iodepth=N` in 16 jobs | 6 s |
| `depth 1` | `--iodepth=1` in one job | 4 s |
| `rate N` | `--iodepth=32 --rate_process=poisson`, with a 16th of `N` as each job's `--rate_iops` | 4 s |

CPU per write is the user and system time of all server processes, polling included.

This is not the reference benchmark. fio measures latency from submission and not from the scheduled arrival, verifies
nothing, and loads all volumes equally. The runs are too short for a steady state of garbage collection.

## Single runs on a shared machine

One run per system, within 10 minutes, while builds and tests used up to 13 of the CPUs. They are enough for the peak
rates, whose differences are large, but not for tail latency. No run had a p99 under 1 ms.

| System | Load | Writes/s | p50, us | p99, us | Max, ms | CPU per write, us | Stolen CPUs |
|---|---|---|---|---|---|---|---|
| vdarray | depth 16x32 | 400,770 | 987 | 6,849 | 41 | 53 | 0.03 |
| vdarray | depth 16x128 | 491,999 | 2,073 | 22,151 | 73 | 41 | 0.05 |
| vdarray | depth 1 | 2,356 | 354 | 1,335 | 4 | 3,978 | 0.38 |
| vdarray | rate 2,000 | 2,012 | 856 | 8,094 | 20 | 1,344 | 2.67 |
| vdarray | rate 15,000 | 15,045 | 453 | 4,014 | 12 | 897 | 1.26 |
| Vitastor | depth 16x32 | 135,214 | 3,097 | 11,731 | 51 | 100 | 0.21 |
| Vitastor | depth 16x128 | 158,890 | 6,783 | 63,177 | 194 | 85 | 0.14 |
| Vitastor | depth 1 | 1,811 | 461 | 3,785 | 8 | 632 | 0.02 |
| Vitastor | rate 2,000 | 1,974 | 537 | 4,293 | 34 | 672 | 0.02 |
| Vitastor | rate 15,000 | 14,977 | 922 | 10,813 | 56 | 380 | 0.21 |
| Ceph | depth 16x32 | 13,600 | 34,865 | 86,508 | 173 | 1,165 | 0.06 |
| Ceph | depth 16x128 | 21,024 | 88,605 | 233,832 | 394 | 885 | 0.07 |
| Ceph | depth 1 | 389 | 2,540 | 3,686 | 9 | 4,845 | 0.02 |
| Ceph | rate 2,000 | 1,989 | 2,277 | 3,621 | 10 | 3,878 | 0.10 |
| Ceph | rate 15,000 | 2,481 | 64,225 | 392,167 | 1,926 | 2,296 | 5.99 |

Polling costs vdarray more CPU per write than Vitastor at low rates.

## Alternating runs

Commit 8f4cdd2, on another VM of that size with nothing else running. The warm-up took 5 s, the peak 8 s and the other loads 3 s,
each after one unmeasured second. `json11` needed three small changes. Ceph ran without its op tracker, scrub and balancer; its
peak depends on the warm-up, and we did not check that 5 s reach its plateau. The host was slow: in 1 s trials 90 minutes earlier,
the three peaks were 562,000 at 42 us per write, 170,000 at 105 us, and 34,000.

| Round | System | Load | Writes/s | p50, us | p99, us | Max, ms | CPU per write, us | Stolen CPUs |
|---|---|---|---|---|---|---|---|---|
| 1 | vdarray | depth 16x128 | 401,029 | 3,359 | 19,005 | 60.8 | 63 | 0.03 |
| 1 | vdarray | depth 1 | 2,424 | 362 | 1,171 | 5.6 | 5,170 | 0.01 |
| 1 | vdarray | rate 15000 | 15,098 | 465 | 1,272 | 6.7 | 1,214 | 0.10 |
| 1 | vdarray | rate 100000 | 100,224 | 511 | 1,310 | 15.0 | 200 | 0.13 |
| 1 | vitastor | depth 16x128 | 126,641 | 8,454 | 141,558 | 697.2 | 143 | 0.17 |
| 1 | vitastor | depth 1 | 1,235 | 766 | 1,581 | 8.7 | 978 | 0.00 |
| 1 | vitastor | rate 15000 | 14,925 | 781 | 1,839 | 4.7 | 449 | 0.03 |
| 1 | vitastor | rate 100000 | 100,446 | 2,703 | 6,238 | 27.3 | 178 | 0.14 |
| 1 | ceph | depth 16x128 | 24,198 | 76,022 | 225,444 | 470.3 | 1,085 | 0.04 |
| 1 | ceph | depth 1 | 260 | 3,785 | 5,603 | 9.7 | 6,273 | 0.00 |
| 1 | ceph | rate 15000 | 15,013 | 10,383 | 24,267 | 44.2 | 1,723 | 0.03 |
| 2 | vdarray | depth 16x128 | 386,365 | 3,490 | 21,889 | 69.2 | 65 | 0.05 |
| 2 | vdarray | depth 1 | 2,101 | 399 | 1,417 | 5.2 | 5,548 | 0.01 |
| 2 | vdarray | rate 15000 | 15,090 | 460 | 905 | 5.8 | 1,215 | 0.01 |
| 2 | vdarray | rate 100000 | 100,198 | 474 | 1,064 | 23.2 | 200 | 0.01 |
| 2 | vitastor | depth 16x128 | 133,529 | 6,324 | 149,946 | 602.0 | 135 | 0.03 |
| 2 | vitastor | depth 1 | 1,101 | 856 | 1,696 | 9.3 | 1,083 | 0.00 |
| 2 | vitastor | rate 15000 | 14,971 | 770 | 1,751 | 5.2 | 446 | 0.01 |
| 2 | vitastor | rate 100000 | 100,217 | 2,504 | 4,789 | 12.9 | 178 | 0.04 |
| 2 | ceph | depth 16x128 | 23,967 | 78,119 | 208,667 | 390.9 | 1,117 | 0.02 |
| 2 | ceph | depth 1 | 278 | 3,555 | 4,686 | 6.0 | 5,883 | 0.00 |
| 2 | ceph | rate 15000 | 15,101 | 10,557 | 26,389 | 54.7 | 1,756 | 0.01 |
| 3 | vdarray | depth 16x128 | 411,691 | 3,391 | 20,316 | 67.7 | 61 | 0.03 |
| 3 | vdarray | depth 1 | 2,221 | 387 | 1,286 | 6.4 | 5,448 | 0.00 |
| 3 | vdarray | rate 15000 | 14,881 | 456 | 866 | 14.8 | 1,235 | 0.01 |
| 3 | vdarray | rate 100000 | 100,129 | 505 | 1,100 | 13.7 | 200 | 0.01 |
| 3 | vitastor | depth 16x128 | 114,665 | 6,128 | 95,945 | 305.7 | 156 | 0.41 |
| 3 | vitastor | depth 1 | 1,227 | 774 | 1,581 | 7.2 | 989 | 0.00 |
| 3 | vitastor | rate 15000 | 15,059 | 804 | 2,002 | 8.6 | 454 | 0.02 |
| 3 | vitastor | rate 100000 | 100,166 | 2,872 | 5,674 | 14.0 | 178 | 0.07 |
| 3 | ceph | depth 16x128 | 23,163 | 80,216 | 217,055 | 352.6 | 1,110 | 0.32 |
| 3 | ceph | depth 1 | 316 | 3,097 | 4,358 | 12.6 | 5,103 | 0.00 |
| 3 | ceph | rate 15000 | 15,090 | 14,537 | 37,102 | 74.6 | 1,693 | 0.18 |
