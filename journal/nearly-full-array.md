# 250,000 writes/s on a 75% full array

## Problem

e7df621 flushed about 150,000 to 180,000 writes/s at 75% fill, with a write amplification (WA) of 2.95, while a fifth of the 8 background
CPUs was idle. Two limits act together:

- **CPU.** A stored block cost 13.7 us under `perf`.
- **Space.** The pool is 16 GB, and 1% of it is 60 ms of segments. Survivors exist twice during a pass, and victims stayed until the bucket
  had deleted them. By Little's law that took 7% to 8% of the capacity, and each point adds 0.11 to WA. Busy CPUs lengthen the passes, which
  takes more space, which raises WA.

All runs use the `saltmarsh` profile on a 32-core VM, whose speed changes by a third within minutes.

## Roofline

Thread CPU in us per MiB, for cold memory on huge pages, as medians of 300 rounds:

| `memcpy` | CRC32C | `vmsplice` and `splice` | `send` | Receive | Packing with parity and CRC |
|---|---|---|---|---|---|
| 55 to 69 | 39 | 104 | 193; 114 from the cache | 87 to 103 | 126 |

With two transfers, the slot file, and the reads of collection, that is about 725 us per MiB of strips, or 4 us per stored block. On the
array each of these copies costs 1.3 to 2 times as much, and the total is now 9 to 12.5 us. Copies, parity and checksums are 37% of it, and
most of the rest is TCP.

## Changes

Rows with two figures compare phases of 4 to 7 s on one array, through temporary switches.

| Change | By itself |
|---|---|
| [The stand-in keeps its objects in one file](object-store-cpu.md#one-file-for-all-objects) | About 12% of the background CPU. A real array gains nothing. |
| Victims leave the local disks at the commit, by the live set, and count as free then | WA 3.11 to 2.94 and 3.02. Use of the local disks rose from 94.8% to 96.0%. |
| A pass keeps its size when space is scarce, and starts with a lower probability; small shards make larger passes | 63 to 53 passes/s. Before the next row, shrinking budgets had caused 95 to 110, at about 13 ms of CPU each. |
| Flush and collection count on the space that other shards are about to free | Use of the local disks rose from 95.8% to 96.9%. The effect on WA was within the noise. |
| A drive at its capacity waits 100 ms for space | Not measured alone. No strip missed its local disk in any run, although a drive group's account reached 100.9%. |
| A backlog raises the reserve to 13% of the spare space, not 28%; slow passes and deletions raise it further | WA was 2.87, 2.81 and 2.61 with limits of 22%, 17% and 12%. The last two also counted on 2% of the capacity. |
| Drives send large read replies without a copy | 2.3% of the background's samples |
| Nearby ranges share one read on tmpfs too | 0.7% |
| Marking appends to one vector, and groups only the victims' blocks | Its own samples fell from 4.0% to about 1%, with half the passes. |

The space changes matter only for a pool that is small for its write rate. Their cost is that the bucket can briefly hold about 4% more than
the capacity. Writes still stall at 106%, and a shard that is alone in its pool stays within the capacity, as before.

## Results

| Build | Phase | Achieved | p99 | WA | Background CPUs | CPUs stolen |
|---|---|---|---|---|---|---|
| e7df621, under `perf` | 8 s | 200,526 | 6.6 s | 2.97 | 6.4 | 0.01 |
| 734f962 with limits of 12% to 22% | 6 phases of 7 s | 250,000 | 3.6 to 27 ms | 2.61 to 2.87 | 6.6 to 7.3 | 0.03 |
| 8d92793 | 48 s from the prefill | 249,949 | **783 us** | 2.64 | 6.1 | 0.01 |
| The same array, with a limit of 13% in all, counting on 2% | The next 24 s | 235,904 | 6.2 s | 2.67 | 6.8 | 0.02 |
| b5b7ff0 | 60 s after 15 s | 204,078 | 34 s | 2.73 | 6.9 | 0.05 |
| 996f53f | 40 s after 10 s | 218,933 | 19 s | 2.72 | 6.8 | 0.07 |

All but the first are encrypted, which makes the live data 75.8%. A stored block cost 9.2 us in the run that met the target, and 10.8
to 12.4 us in the three after it. **So the target was met in one of the three long runs with the final constants.** The rate needs at most
about 10.3 us. We attribute the difference to the host's speed, because the cost also rose within one array, but did not alternate the builds.
80% fill has a simulated WA of 3.25, would need 8.6 us, and was not run.

## The peak

    benchmarks/run.py --server-binary PATH fill-53:40 --warm-up 15 --load queue-depth=2048 --threads

Three alternations on a second, slower VM, with 0.2 to 0.7 CPUs stolen:

| Build | Thousands of writes/s | WA | Background CPUs | User time of the 4 workers |
|---|---|---|---|---|
| a5c42ec | 357, 351, 339 | 1.51 | 7.2 to 7.4 | 3.45 |
| b5b7ff0, encrypted | 278, 277, 294 | 1.45 | 5.8 to 6.0 | 3.73 |

That is **0.79 times** a5c42ec, against a target of 1.3. We had assumed that the background still set the peak, but it now has CPU to spare
and no backlog. The workers are the limit. Of their busy samples in a closed loop, encoding fragments is 17%, admission with
encryption 14%, replies 11%, and the copies from the socket, to the write buffer and to the send buffers 15%.

On the first VM, one run of 996f53f gave 376,000 writes/s with 0.03 CPUs stolen, and there the background was saturated too, at 7.5 CPUs.
Both measurements precede 8f2a6a1, which removes a copy from encrypted writes.

## What failed or was not built

| Idea | Outcome |
|---|---|
| Other prefetch distances, `rep movsb`, or prefetching the parity for writing | 24 variants; none was 2% faster than the 1,090 us per segment of the current loop |
| Packing in a staging area, with non-temporal stores out of it | 1,029 us against 885 |
| Offsetting the strips from page boundaries | 97 us per MiB received against 105, within the noise |
| 3 victims read at a time instead of 8 | No less CPU; relocation took 132 ms instead of 121 |
| Two threads each for flush and collection | Worse: 246,000 writes/s |
| Smaller passes | 70 passes/s instead of 52, for the same WA |
| A credit that accumulates between passes, in place of the probability | In a fluid model of the pool, shards then started together and reached 101% to 104% |
| Keeping uncommitted strips in the drives' memory beyond their capacity | Rejected: WA would be about 2.5, but only by enlarging the benchmark's disks |
| Sending and receiving in a mapping of the slot file | Not built: about 11% of the background, but a second path for tmpfs alone. On a disk these copies are DMA. |
| Drives build relocated data strips from their own victims | Not built: an estimated 8%, as the controller still needs the blocks for parity |
| Skipping blocks that flushes in flight have overwritten | Not built: an estimated 3% of WA, and the base run would refer to released segments |
