# One request policy for the object store

## Problem

In release 0.5, a bucket that allowed 80% of the needed PUTs and DELETEs cut flush to 25-40% of the write rate, and a healthy controller
handed over its shards, as it did with 30% of 503 replies. The code showed four causes:

- Nothing reacted to throttling. A drive gave a throttled upload back to the controller, which sent it again itself.
- A throttled DeleteObjects request became up to 1,000 single requests.
- Three throttled requests in a row over 1.3 s counted as a loss of access, which is likely for a class with one request per second.
- The beacon check after an upload gave up after 3 attempts, and discarded the upload: 2.7% of the checks at 30%.

Uploads also passed through two hedging wrappers, one inside the other.

## Options

| Option | Decision |
|---|---|
| Halve the concurrency for each 503, as TCP does | Rejected without a run. With 30% of errors at any rate it ends at one request in flight, and sending less cures nothing. |
| A window that is steady at a chosen share of throttled attempts | Kept: times 0.9 for a throttled attempt and 1.075 for an answer, which balance at 41%. The cost is that share of rejected requests while a rate limit binds. |
| A limit on the concurrency of deletions | Rejected. It would split batches, and so add requests. |
| Retry every kUnavailable in the policy | Not done. Readers and the segment writer have another source or route, and need the error at once. Their backoff loops and `retry_request` remain. |

## Runs

`benchmarks/run.py store-503:8 store-throttled:10`, on the reference array at 250,000 writes/s, one run each. Rates are PUT and DELETE
requests per second. No throttled run moved a shard. Only the retry delay was measured by itself, and release 0.5 was not run again.

| Version | Fault | Needed | Served | Rejected | Write p99 |
|---|---|---|---|---|---|
| First retry after 10 to 20 ms | A limit of 2,482 | 3,102 | 2,539 | 1,492 | 0.7 to 11 ms for 8 s, then up to 1.1 s, as the backlog throttles writes |
| The same | 30% of 503 | 3,078 | 2,543 | 1,110 | 1.6 ms, with a backlog that grew by 150 MB/s |
| First retry after 1 to 2 ms (`store-503:7`) | 30% of 503 | 3,130 | 3,075 | 1,347 | 1.7 ms, with a steady backlog of 0.3 GB. It was 1.2 to 2.0 ms before the fault |

`store-slow:7` on that version **misses its target**. The p99 was 0.8 to 1.8 ms for 11 s. Then the local disks were 99% full, the backlog reached 4.1 GB, and writes
waited up to 7.7 s. The likely cause, which was not traced, is that collection frees space too slowly when each of its steps takes 200 ms.

## Wrong guesses

- A first retry after 20 ms seemed harmless. A segment waits for the slowest of its uploads and checks, so flush fell behind while the bucket had no limit at all.
  The first retry now follows after 1 to 2 ms, and only the window lengthens that.
- A budget of 64 retries failed 1.5% of the requests under a rate limit in the unit test. It is 256, and ends after 3 s without an answer, so an outage still reaches callers.
  That rule alone failed far more, because only 6 attempts fit in 3 s at the least window. It also needs 14 attempts.
- The window does not make nodes fair. In a model with constant latency, one node took nearly the whole allowance. With 10% of jitter, no request failed.
- 4 s seemed enough for a throttled probe. With a limit of 60 requests per second on a small array, one had no success for that long. It has 20 s while other requests are served.

## Checksums

CRC32C costs one pass with the CPU's instruction, and MD5 is far slower, so MD5 is only for a service that rejects the newer header.
The stand-in verifies checksums only under its `require_checksum` rule, because it shares the benchmark's CPUs.
