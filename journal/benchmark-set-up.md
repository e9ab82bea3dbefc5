# The time around a benchmark's phases

## Problem

`cluster up --profile saltmarsh` took 52 to 78 s, longer than the phase that it serves. The array allocates 72 GiB of tmpfs and
9.5 GiB of heaps. Shared memory grew by about 1 GiB/s whether one process allocated or fourteen, and in a profile of another start
81% of the CPU time was idle. The VM reports free pages to its host, which takes them away and supplies them again at that rate
([preallocation](preallocation.md)).

## Options

One run each.

| Option | Start |
|---|---|
| As it was | 78 s |
| Preallocate less | Not tried: it moves the page faults into the measurement. |
| Start the nodes in parallel | Not tried: the limit is for the whole VM. |
| Delete the previous array, in 4 s, just before the start | 42 s. We had expected freed pages to last half a minute. |
| Reuse the previous array's files | Not tried: it depends on the layout of each version under comparison. |
| **Keep a reserve in tmpfs, and free it at most 256 MiB ahead of the array's allocations (chosen)** | 17 s |

A finished array's directory is renamed into the reserve, so deleting it (4 s with 20 processes) is no longer a step. The heaps are
caught in new files as the processes exit. Stopping them still takes 6 s. The database mix prefills in 3.6 s and verifies in 2.2 s.
The reference working set takes about 4 s for each; its blocks are scattered, so larger requests cannot cover them.

## The 8 GB takeover

The scenario now builds its backlog under the reference skew, on a prefilled array. The first version stalled at 7.8 GB with
3 GiB logs and 16 GiB write buffers. At a sixteenth of the size, the fullest log grew by 0.28 bytes per unflushed byte, which is only
2.2 GB, but it started with ring space that light shards' old records held. The heaviest shard also had write buffer backpressure from
about 7 GB on. The scenario therefore waits for empty logs first, and allows 24 GiB of buffer. If the bucket stays paused, the
same ratio puts the need at 4 GiB of log for the full rate during the next 4 s.

It checks data by version, as the reference benchmark does, and no longer by history: four scenarios now share one session, and a
history of 30 million requests would take 3 GB beside an array of 110 GiB. `--workload check-history` selects it, with that
option's mix of requests.
