# One queue orders the writes that wait at the owner

## Problem

Four structures kept overlapping writes in order: the frontend's `WriteSequencer`, the scheduler's range index, and the owner's
`ConfirmationQueue` and deferred list, in front of its FIFO for log space. The last two compared each piece with all earlier ones.
A write that needed a [proof](abandoned-write-proof.md) went back to its frontend and through the scheduler again, so the frontend
kept every write of a named host in a B-tree, and let none pass 128 deferred ones. After a takeover a commit waited 16 s behind a
rate-limited backlog (`refusal_queues_commits_behind_backlog.py`).

## Options

Only the last was built. The others failed by reasoning.

| Option | Verdict |
|---|---|
| The owner holds a piece until its proof arrives | A router has at most 4,096 consecutive piece numbers open. A host that never answers would stop the whole shard. |
| The owner also replaces the scheduler's index | The scheduler reorders before the owner sees a piece, on the other controller for a forwarded one. Both now use `RangeIndex`. |
| The router sends a refused writer's whole backlog to a list | The list would bypass the scheduler after the proof, and commits would queue behind it. |
| The router only blocks the writer's flows | An abandoned association's requests would hold their own retries on another path. They now leave the scheduler after 50 ms. |
| Go-back-N per association and volume | Chosen. |

The owner numbers its refusals, and also refuses a piece that was sent without knowledge of its writer's last one (`RefusalTable`). The
router waits for those results and for the proof, and sends the pieces again in their first order. Everything else that waits at the
owner is in `AdmissionQueue`. `ReorderBuffer` covers a change of worker, for which the frontend used to serialize overlapping writes.

## Result

All three variants of the reproduction pass. A worker's CPU time per write of an anonymous client, in us, in three alternating runs of 1 s on
4 loaded CPUs, with the log's sends on the worker:

| Queue depth | Before | After |
|---|---|---|
| 64 | 31.5, 32.9, 34.1 | 31.9, 33.1, 32.4 |
| 16,384 | 29.9, 31.0, 30.2 | 29.2, 28.0, 27.1 |

## Two optimized paths

Linux's `round-robin` and `queue-depth` policies alternate between optimized paths, and each change of association needs a proof.

| Option | Verdict |
|---|---|
| Require a proof only if the other path wrote the same range | An abandoned write could land after the host's later writes to other ranges, which the guarantees exclude. A log's last block would still need a proof per commit. |
| Prove both paths at once, in rounds | Adds a round trip to every write. |
| Report one optimized path per host and shard | Chosen. Shards are divided among a host's addresses, so one volume is limited to one link. |

`NvmeAdminTest` checks the reported states. The rate of a Linux host was not measured again.
