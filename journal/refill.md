# Refill, repair and scrub

## One procedure

A missing strip, a reported one, one selected by scrub and one that a listing omits all go through
`StripRepair::repair_strip`, under a lock per key that writes and deletions also take. Separate procedures would each need
their own answer to a concurrent deletion. The cost is a GET for every scrubbed strip, which object scrub needs anyway.

"Drop what the listing omits" was the starting design. It turns one lost object into two lost copies, so the drive first
probes two other objects of the segment, and uploads its copy again if either exists. That costs 3 requests per stale strip.
An empty listing drops nothing, but this does not protect against a bucket that is emptied while writes continue.

## Learning what was missed

Listing 8 TB takes 950 requests, so controllers announce missed keys. A drive must still notice that a controller died with
keys unannounced. Listing whenever a connection closes was rejected: a silent death closes nothing, and controllers close
their connections to a paused drive. Each controller thread sends a heartbeat instead, and the drive counts its own
periodic checks since the last one, so its own pause expires nobody.

## Measurements

Other jobs held the load average between 70 and 140 on 32 cores, so the rates are lower bounds. Strips were 1 MiB, and the
object store took 20 ms + 10 ms per request at 100 MB/s per connection.

| Run | Result |
|---|---|
| 3 GB on the `dev` profile, twice | 3.2 s each, including start-up and the ramp from the minimum rate: 940 MB/s |
| 10 GB on the `saltmarsh` profile, whose background threads have fewer CPUs, once | 15.0 s: 666 MB/s |
| CPU of the drive in the 3 GB runs | 0.97 core-seconds per GB, 85% of it in the kernel |
| Heap of a simulated drive with 950,000 strips | 47 MB |

Refill ran on one thread, so that CPU cost limited it to about 1 GB/s on tmpfs. The profile was mostly the allocation of new
tmpfs pages; CRC32C was 5% and the copy out of libcurl 5%.

## File writes on a kernel thread

Large file writes now go through io_uring on tmpfs too, and plain HTTP downloads are received in place
([bulk path](bulk-path.md)). The two were measured together: 3 GB on an idle `dev` array with the latency above, builds
alternating, timed from the first file to the last.

| Build | MB/s | Core-seconds per GB in the drive |
|---|---|---|
| Before | 774, 868, 923 | 1.08, 1.06, 0.93 |
| **After** | 1,130, 1,092, 1,176 | 0.97, 1.03, 0.87 |
| After, with `IOSQE_ASYNC` for several kernel threads | 1,226, 1,010, 1,175 | 0.94, 1.07, 1.03 |
| Before and after with a preallocated local disk, once | 828; 1,380 | 0.70; 0.71 |

Refill is faster but hardly cheaper. The kernel threads ignore their ring's CPU affinity unless it is registered, and could
otherwise run on the polling CPUs.

Under the reference load of 250,000 writes/s, one run refilled 11.5 GB at 596 MB/s, against 325 before. The host was too
noisy to judge its effect on p99. That run had `preallocation.bucket=31GiB`, to make room for the cold strips. With the
default 21 GiB the bucket had to grow into [cold memory](preallocation.md), flush stalled for 30 s before the refill
began, and the refill averaged about 350 MB/s until we stopped it. That earlier run also had the 3 s limit that
[slow drives](slow-drives.md) describes.

## Several kernel threads after all

We first rejected `IOSQE_ASYNC`, because it gained nothing on 3 GB. With 10 GB on the reference array, the pages are ones
that the VM has not touched before, and a profile showed one kernel thread doing all the writes. io_uring starts another
only when the first blocks, and a fault in the hypervisor does not look like blocking. One run each:

| | One kernel thread | With `IOSQE_ASYNC` |
|---|---|---|
| Idle | 263 MB/s | 1,181 MB/s |
| Under the reference load, with 8 background CPUs | 323 MB/s | 364 MB/s, with a second drive dead |

With 13 background CPUs, before [network threads](network-threads.md), the rate under load was 579 MB/s. What limits it now
was not traced. The background was about 75% busy, so the drive's one background thread may be waiting for a CPU.

With 7 background CPUs and one kernel thread, two runs reached 341 and 231 MB/s; the second had 2.7 CPUs stolen. A later run
with 8 CPUs and `IOSQE_ASYNC` reached 401 MB/s, but writes waited up to 3.4 s in its last 6 s, with 0.04 CPUs stolen. Two
other runs had delays of 71 and 388 ms at the same point. The cause is not known.

## Wrong guesses

- The first memory test used `mallinfo2`, which reports 0 under mimalloc, so it could not fail. It now walks mimalloc's
  heap, and also asserts a lower bound.
- A quarter of the seeds of the random fault test failed at first. The test paused drives twice and resumed them once. With
  that fixed, 1,500 seeds passed.
- The scrub test on real processes expected one repair per damaged copy, and counted one too few: a damaged strip had been
  deleted first. It now stops the controllers before it damages anything.
