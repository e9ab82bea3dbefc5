# Stalls after an object store outage

## Problem

In a 30-minute [promise check](promise-check.md) of `857e71c`, with the whole array on one VM's disk, writes stalled for
14.2 s and 10.9 s after the stand-in had resumed from a pause. The limit is 10 s.

All figures are from 8-core VMs on ext4 without a journal, mounted with `discard`. Their speeds differ by up to a factor
of 2, so builds ran alternately on each VM unless a table says otherwise. The load is that of
[the published check](../docs/guarantees.md#running-the-check), with `fail_object_store_and_nodes` repeated. A probe
listed the bucket on a new connection every 0.2 s, and a sampler recorded the stand-in's kernel stacks.

## Cause

| Observation | Conclusion |
|---|---|
| A probe waited 5.0 s, during which the stand-in answered 7,388 PUTs. | It was not blocked. New connections starved. |
| `ss` showed up to 3,603 connections in its accept queue. Once the queue stayed non-empty for 16 s after a pause, at times shrinking by about 15 per second. | A listener accepted one connection per reactor iteration, and an iteration served every open connection. |
| In its busiest periods, `MADV_POPULATE_WRITE` took 14% to 77% of its only thread, and ext4's search for a free inode up to 39%. On a throttled disk it also waited for discards. | Iterations were long because file operations blocked them. |

During an outage, each shard fills its pipeline of 20 segments, and each of their strips needs a connection. Flushes
commit in order, and a log is trimmed only behind its oldest shard. So one upload at the end of the accept queue kept the
logs full, and every volume of the group waited.

## Options

| Change | Effect | Kept |
|---|---|---|
| Bulk listeners empty their queue in each iteration (`1e33317`) | In 200 s on each of 6 VMs, the slowest probe took 1.1 to 3.1 s instead of 3.6 to 8.3 s. The median stall stayed at about 2 s. | Yes |
| With that, 4 threads in the stand-in | The slowest probe took 0.2 to 2.7 s in 150 s, and the median stall was 0.6 to 2.2 s, against 1.4 to 1.9 s before either change. The threads wait for each other's locks. | With the next |
| With both, uploads to a disk use `write`, not a mapping (`9b22108`) | The slowest probe took 0.4 to 2.2 s, and the median stall was 0.8 to 2.2 s. | Yes |
| The same with 1 thread | In 400 s on each of 3 VMs, the median stall was 0.8 to 2.1 s, against 0.4 to 1.7 s with 4 threads (`8c3c067`). | No |
| With the first, a partial memtable waits while 2 flushes run (`8d95708`) | A unit test's outage gave at most 3 segments instead of 21. The median stall was 1.0 to 2.0 s instead of 1.8 to 2.2 s, but 2 of 60,000 simulator seeds (17540 and 55610) failed their progress check. Both have minimal capacity. They were not traced (both pass when replayed on `8d95708` itself), and all 60,000 pass without it. | No |

Low-latency listeners still accept one connection per iteration, because their iterations are short and must stay so.

## Result

The longest stall in seconds, before and with the three changes. Each pair ran on one VM.

| Disk | Duration | Before | After |
|---|---|---|---|
| Limited to 400 MiB/s | 400 s | **12.7**, **10.7** | 4.9, 3.6 |
| Limited to 25,000 operations/s | 400 s | 2.8, 3.8 | 3.0, 2.9 |
| Unlimited | 900 s | 6.1, 6.9 | 3.1, 3.9 |

The original 30-minute run, with its fault seed, on one VM per run. None had a violation; the first column did not
reproduce the original one.

| Longest stall in seconds | Before | Without the `write` change | After, 2 runs |
|---|---|---|---|
| After an object store outage | 8.8 | 6.7 | 4.6, 3.7 |
| After every node was killed | 1.5 | 3.6 | 2.8, 3.6 |

## Wrong guesses and open questions

- **Abandoned requests.** In the traced periods, at least 84% of the PUTs had distinct keys, so repeats were a small part.
- **The 30 s timeout without a majority.** It was not varied. An earlier repeat would have joined the end of the same queue.
- **Writeback after 10 minutes**, which fitted the time of the first failure. A VM that wrote back after 30 s was no worse.
- **The median stall is still 1 to 2 s.** The retry backoff reaches 2 s, which probably explains that after a kill.
- **The stall after a power cut is not fixed.** In the 200 s runs, the longest stall after every node was killed was 1.2
  to 1.8 s before the first change and 1.2 to 1.7 s with it. The 30-minute runs above were worse after the changes, on
  different VMs. The second stall on separate machines, which used MinIO, was not reproduced.

## Retries share the link

On 18 VMs, after the bucket had refused both controllers for 12 s, flush resumed only 5 to 7.5 s later, and writes stalled for 9.3 s.
Every strip in flight was retried by itself. We inferred, without a trace, that they then share the link, so that no segment is complete
until nearly all are. Each thread now retries 14 uploads, and the rest wait in order. That also ends the resending of up to 2.7 GB per
controller every 1.5 s during an outage (computed for 8 MiB strips). The first version queued deletions too, which in a full bucket would
have waited for the uploads that wait for them. [The promise check](promise-check.md) has the stall after the change.

## The first success ends every backoff

A thread's uploads and deletions now all retry as soon as one that had failed 3 times succeeds, and a root copy is retried within 0.5 s.
`RetryTest.FirstSuccessAfterAnOutageEndsEveryBackoff` finishes 10 segments within 50 ms of the first object. It was not timed on an array:
the pause of `store-outage` lasted about one request timeout.
