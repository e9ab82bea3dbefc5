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
