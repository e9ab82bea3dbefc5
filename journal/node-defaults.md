# Defaults from a node's resources

## Problem

The reference benchmark met its target only with 4 reserved workers, 2 network threads each, polling, pinning and a preallocated heap.
None of these was a default, and with the defaults its p99 was about 5 ms.

## Options

| Option | Verdict |
|---|---|
| Put the settings in the sample file | Wrong on any other size of VM, and CPU lists cannot be guessed. |
| Derive everything from the CPU count | The controllers must have equal worker counts, so resizing one VM would get it refused. |
| **Fix 4 reserved workers, and derive the rest on each node** | Chosen. Network and background threads may differ between controllers. |

The steps follow [the measurements](cpu-layout.md): 2 network threads are better than 1, and 250,000 writes/s take 1.5 to 3.2 CPUs of
controller background work, so 4 CPUs are kept for it. The automatic values were not timed on separate VMs, whose network cannot show
1 ms. With 16 CPUs they give the foreground threads of the reference benchmark.

## Where claiming CPUs would harm

| Case | Rule |
|---|---|
| Several nodes on one machine | Detected from the addresses. No polling, pinning or preallocation. |
| A container with a CPU quota | Pollers would use it up, and the kernel would then stop all threads for the rest of the period. No polling. |
| Containers without a quota on one machine | Cannot be detected. Each node starts at another CPU, and pollers yield when idle. |

## Polling that never ended

After a load, a thread polled until it saw a gap of 50 ms. The heartbeats of 14 drives need not leave one. We found this as workers
that spent 12% of their time in long yields to the other controller's reserved workers, which should have slept. The first fix divided the
count of busy iterations by 4 after each gap of 1 ms, and that share fell to 0. But under overload most iterations are that long, so
workers stopped polling just when they had a backlog. The count now halves every 50 ms. Only unit tests cover that version.
