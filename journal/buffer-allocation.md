# Buffer allocation

Buffers of 4 KiB, about 20 KiB and 1 to 8 MiB are allocated at gigabytes per second, often freed on another thread, and
live in bursts. The plan was size-class pools on transparent huge pages. Measuring mimalloc 2.0.9 first made them
unnecessary, so they were not built.

One thread allocates and fills bursts of 128 MiB, and another frees them 80 ms later. The table gives core-seconds per
GB and page faults per GB after a warm-up, one run each, on the 32-core test VM.

| mimalloc | 4 KiB | 12 to 28 kB | 1 to 8 MiB |
|---|---|---|---|
| Defaults | 0.170; 9,331 | 0.149; 21,362 | 0.282; 72,278 |
| No decommit (chosen) | 0.158; 1,402 | 0.089; 837 | 0.060; 318 |
| Huge pages | 0.136; 2 | 0.067; 0 | 0.045; 2 |

By default mimalloc returns memory to the kernel soon after it is freed, so every burst faults its pages in again.
Turning that off removes almost all of the cost. The price is that a process stays at its peak resident size.

Huge pages win this benchmark, and were rejected. The VM's balloon device returns free memory to the host, and touching
it again took 3.5 to 4.1 s per GiB with huge pages: 7 ms for one fault, during which a worker serves nothing. Small
pages that are equally cold cost the same in total, but in steps of 14 us.

The huge-page run also exposed a waste: its resident size with 4 KiB buffers was 810 MB, against 435 MB with small
pages. `aligned_alloc(4096, 4096)` was using 8 KiB, of which small pages had left half untouched. Blocks of mimalloc's
size classes are already aligned for multiples of 4 KiB, so `Buffer` calls `malloc` and checks the result. That gave
426 MB.

Sanitizer builds do not link mimalloc, so ASan sees every buffer as a separate allocation.

## The block that was freed last

`operator new` was the largest function in a worker's profile of the read mix. mimalloc hands out a page's other free blocks before one
that was just freed, and payloads replace a CPU's 1 MiB cache about every millisecond, so most allocations missed it. `AllocationCache`
puts a stack per size in front of mimalloc, on reactor threads. At 250,000 writes/s, by [rapid alternation](read-path.md#method), workers
needed 7.9 us per write instead of 8.6, log threads 16.7 instead of 17.4, and p50 fell from 625 to 605 us.

tcmalloc and jemalloc reuse blocks in this order, and were not tried, because the [preallocated heap](preallocation.md) uses mimalloc's
interface. A thread's stacks hold at most 100 MiB, if it has used all 575 sizes.
