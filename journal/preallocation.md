# Preallocation

## Problem

At 250,000 writes/s the baseline stalled for seconds, although its profile was flat. Sampling `status` and
`/proc/meminfo` once a second showed why: flush fell behind exactly while shared memory grew, and it grew by at most
2 GB/s. The test VM returns free pages to its host, and touching one again costs about 14 us
([buffer allocation](buffer-allocation.md)). A reference run grows the local disks and the bucket by 42 GB. The backlog
then grew the controllers' heaps from 4 to 17 GB, which cost more faults, and the run collapsed.

## Options

| Option | Verdict |
|---|---|
| An unmeasured warm-up phase | Hides the cost without removing it, and a takeover would still fault in 8 GB. |
| Turn off free page reporting | A setting of the machine, not of the product. |
| Huge pages on demand | A cold fault then stalls a worker for 7 ms. |
| Claim heap, local disk and bucket space at start-up (chosen) | The heap also gets huge pages, without cold faults. |

## Result

One run each at 250,000 offered writes/s, 20 to 25 s, with other work on the machine in the first. The three kinds of
preallocation were added together and were not measured one by one.

| | Achieved | p50 | p99 | Unflushed | Prefill of 8 GiB |
|---|---|---|---|---|---|
| Before | 92,162 | 8.6 s | 22 s | up to 3.2 GB | 13 s |
| After | 250,107 | 643 us | 10.5 ms; 1.1 to 1.7 ms in each of the last 12 s | at most 0.33 GB | 6 s |

## Cost

`cluster up --profile saltmarsh` takes about 22 s instead of 2 to 11 s, and the array holds 80 GiB from the start. Space
that discard frees stays allocated on the local disks. The keys therefore default to 0. Real local disks need none, and
a real controller should preallocate its heap.

## The refill benchmark measured page faults

Refill under load reached only 323 to 404 MB/s, and writes stalled for up to 3.4 s, with no CPU stolen. We had suspected the pacer,
and too few background CPUs. The pacer's minimum is 550 MiB/s, and the drive's thread waited for a CPU a fifth of the time.

The scenario gave the replacement drive room for 10 GB of cold strips, but preallocated only 1.5 GiB of it. A profile put 1.35
CPUs in the first write to new tmpfs pages, and that host supplied such pages at 400 to 700 MB/s for the whole VM. The refill
also took the spare files, so ordinary strip writes faulted on the drive's one background thread. In the same run, a bucket that
outgrew its preallocation stalled writes for 10 s, with no drive fault at all.

| The replacement's log and local disk, and the bucket | Refill under load | Longest write |
|---|---|---|
| Allocated during the run | 404 MB/s | 2.3 s |
| **Written before the run, like every other file of the reference array (chosen)** | 710 MB/s, with a second drive dead | 13 ms |

One run each. This changes the benchmark and not the product: a real replacement has disks of its own. The second run also had
the changes of [the peak](overload.md#what-limits-the-peak).

## Fewer CPUs

The local layout always reserved 5 CPUs for clients. A mask of 28 CPUs thus left 4 for the background, which 250,000 writes/s
use up, and a smaller mask pinned nothing. The two now share what is left as 5 to 8. A first version assumed that clients run on
the CPUs outside the mask, which is false for `vdarray bench` and in a container.
