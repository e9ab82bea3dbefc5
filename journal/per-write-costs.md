# What the safety fixes added to each write

**Problem.** With the fixes of 0.3 to 0.5, commit 2af0ba3 had a p99 of 0.8 to 3.6 s at 250,000 writes/s, against 7.5 to 36 ms for e292d36. Its busiest worker was saturated.

**Result.** The array holds 250,000 writes/s again. It is still slower than e292d36: the median peak is 11% lower, where it was 17% lower, and the median p99 is 46 ms against 3.0 ms.

## Whole arrays

`benchmarks/run.py reference:15 peak:5` (the first row 20 and 6), alternating with e292d36, on an otherwise idle 32-core VM. Each row has another VM. The figures of e292d36 are in parentheses.

| Version | p99 at 250,000/s, ms | Peak at depth 2,048, thousands | CPUs stolen |
|---|---|---|---|
| 2af0ba3 | 3,588, 782, 1,655 (36, 11, 7.5) | 244, 250, 273 (269, 303, 330) | Up to 0.13 (0.84) |
| With close detection per hazard, and the [new commit rule](commit-on-a-later-append.md); profiled | 9,830, 29, 1,720 (5.5, 3.2, 2.5) | 234, 290, 285 (325, 312, 323) | Up to 0.06 |
| The same changes, profiled again | 2,392, 713, 4,882 (1,098, 56, 4.4) | 275, 263, 299 (279, 283, 349) | Up to 2.5 |
| With every change below | 80, 46, 17 (3.0, 1.6, 220) | 297, 278, 302 (327, 332, 334) | Up to 0.05 |

The last three rows also have array-wide restore points, which 2af0ba3 lacks. No change was timed alone: runs differ by more than any of the small ones can gain.

## Close detection per hazard

Each NBD write made two `poll` calls, 1.2 us of a worker's 13.5, so that a [closed connection's write](close-during-pause-starts-waiting-write.md) cannot overwrite a later one.

| Option | Verdict |
|---|---|
| One query for both the scheduler and the router | Used for forwarded writes. Their router does not see the owner's other requests. |
| Query only after another connection's mutation of the volume | Not built. A read or snapshot after the close could miss a write that lands later. A volume with several connections would still query for most writes. |
| **Query after another connection's access to the range, a marker or a new epoch, and every 50 ms** | Chosen. Without such an event, the write is indistinguishable from one that started just before the close. |
| A poll for `POLLRDHUP` in the ring | Not built. Its completion is one more event that can be late. |

With a maximum age of 20 ms, the check took 0.37 us per write at the reference load, of which `poll` took 0.17. `CloseDetectionTest` has a case for each event except a restore point's marker.

## The rest of the worker's profile

In ns per write beyond e292d36, at the reference load, from the third row. The costs were measured before each change, and not again after it, so they are upper bounds of the gains.

| Cost | ns | Change |
|---|---|---|
| The close detector's cache miss; its remaining queries | 136; 166 | A prefetch, and 50 ms in place of 20 |
| The view gate's callback and held replies | About 250 | None |
| Clock reads, including those of idle polling | 230 | One of them removed |
| Moves and destructors of the larger requests | 200 | None |
| Moves through `MarkerGate` and `ShardOwner::start_piece` | 150 | Passed by reference |
| Two scans of the catalog's volumes per checkpoint | About 90, at the peak | Cached per catalog version |
| A volume's memory charge; the set of lost sectors | 59; 17 | Skipped when not needed |
| The link of a free block in `AllocationCache` | 79, and 243 that e292d36 has too | A prefetch |
| The search for overlapping waiting writes, in a backlog | About 75 | None |

**Wrong guesses.** The writer table, the write sequencer and the header checksum were not among the 70 largest increases, and access checks took 25 ns. Plain NBD clients bypass the
first two. The first profile was unusable, because `perf report --comms --sort sym` mixed in the samples of other threads.

## The stand-in's memory

In the second and third rows, the first run on each VM fell far behind, with unflushed bytes growing by 167 and 238 MB/s. Restore points keep collected segments in the bucket for several seconds, and
`preallocation.bucket` had only 2 GiB beyond the local disks. [New memory is slow](preallocation.md) on these VMs. With 36 GiB in place of 23, the first run kept up, and
no object was stored outside the preallocation. The overflow at 23 GiB was inferred, not observed. No user gets this gain. The `controller-*` scenarios keep 23 GiB, for lack of memory.

## Not built

- **One view confirmation per controller.** A worker on drive group 0 could publish its rounds through atomics. But its checks share the replies of its appends, so every other worker
  would wait for that worker's log devices and queue. Removing the checks altogether [gained 2%](survivor-fell-behind.md), within the noise.
- **One beacon check for several uploads.** Only simultaneous requests share one. The drives' strip threads and the stand-in use about 0.5 CPUs more than in e292d36, which bounds the gain. None of that is on a worker.
