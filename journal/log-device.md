# The log device

A drive takes up to 200,000 fragments a second from all workers of both controllers. It must acknowledge each write as
it completes, and after a crash tell an unfinished write from corruption. The format is in docs/formats/log-device.md.

All figures are from the 32-core test VM while compilers and other tests kept its load average between 50 and 150, so
wall times are pessimistic and noisy. They come from a scratch program that drives `LogDevice` on a 2 GiB file with
4 KiB records spread at random over 16 shards, unless they say otherwise.

## Finding the log after a restart

| Option | Verdict |
|---|---|
| Scan the whole ring for the highest position | Not built. Every start reads the whole device, an empty one too |
| Store the tail in the superblock, and reuse space only below the stored tail | Chosen. Two small writes per trim. The scan reads live space plus 16 MiB |

The second option has a weakness that the first lacks: damage longer than the 16 MiB window looks like the end of the
log. The superblock therefore also stores the durable position, once a second. That closes another gap as well: on an
idle log no later write records that the last one was durable, so a flipped bit in it would pass for a torn write. It
still does for up to a second.

| Full 2 GiB ring | Plain read, s | Recovery, s |
|---|---|---|
| tmpfs, 3 runs | 0.18, 0.29, 0.31 | 0.46, 0.73, 0.72 |
| Real disk with O_DIRECT, 7 runs | 0.56 to 1.75 | 1.10 to 1.99 |

The plain read has one 4 MiB request in flight. Recovery adds about 0.4 s of CPU for checksums and the index.

Three traps showed up while designing it. Each has a test:

- The gaps that unfinished writes leave are below the durable positions that the next boot records, so the second
  restart would call them corruption. Recovery covers them with filler headers.
- Fragments of 4 KiB records all have one size, so the old lap's fragments line up under a new header, each with a
  valid checksum. The header has a checksum of the fragments' checksums, which needs no second pass over the data.
- If a crash leaves the second copy of a root torn, the next update tears the only good one. Recovery rewrites the bad
  copy before it serves.

The array id is not in the superblock. Storing it there and in the first root would take two writes, with a state
between them to recover from. It is read from the roots.

## Batching

Every write is padded to 4 KiB, and a fragment is 2,120 bytes, so a write per fragment would double the bytes on a
device that is limited to 1 GB/s. Beyond 4 writes in flight, each further one must be 1 KiB larger before it is issued.
We derived the rule from Little's law and did not tune it.

| Case | Device bytes per fragment byte | CPU per fragment, us |
|---|---|---|
| 4 fragments per write, tmpfs | 1.45 | 1.04, 1.08, 1.11 |
| 64 fragments per write, real disk | 1.03 | 1.28 |
| `saltmarsh` array with 1 GiB logs at about 200,000 writes/s, overloaded machine | 1.22 | |

In that array run, `perf` put 3.2% of a log thread's time in the append handler, 4.5% in the tmpfs write, 29% in
`io_uring_enter` (TCP) and 56% in the idle `sched_yield`. The drive's own code is not where the time goes.

The first version issued the write from a timer with a deadline in the past. The reactor runs such a timer only in its
next iteration, so a deferred callback replaced it.

## Replay reads

One shard's fragments lie among those of 15 others, so a replay is small random reads however it is coalesced. The
first version waited for each step of 16 reads, which is free on tmpfs and slow on a disk. It now keeps 4 steps in
flight. One reader, reading 8 of the 16 shards; alternating runs:

| Device | Bytes | One step, s | 4 steps, s |
|---|---|---|---|
| Real disk | 1,035 MB | 8.26, 6.14, 5.90; 31.1 in an earlier run at load 148 | 5.00, 4.24, 3.62 |
| tmpfs | 733 MB | 0.65, 0.82, 0.54 | 0.79 (one run) |

Replaying 8 GB takes about 600 MB from each of 14 drives, and a drive runs two readers.

## A corrupt fragment stays in fence reports

Removing it from the index looked natural. But takeover ends the log at the first record with fewer than 2 reported
fragments, so a member that silently reports less can cut off a committed record. The read fails instead, and takeover
starts again without that drive.

## Evidence

The crash property test (random appends, roots and fences on a 256 KiB ring, with torn writes, crashes during recovery
and flipped bits) passed 3,000 cases at its first run. CI runs 100.
