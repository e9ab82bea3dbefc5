# Bounding the memory that clients can use

## Problem

A 28-byte NBD request can ask for 32 MiB, requests wait through takeovers, and a client can stop reading its replies. A
worker needs a bound that does not let one client stop the others. The options were compared by reasoning, and each failure
below is a unit test of the final design.

| Option | What goes wrong |
|---|---|
| Pause the socket at a limit | One receive can already hold thousands of requests. The unparsed rest has to be kept, and parsed later. |
| Count requests until they complete | A client that never reads has unbounded queued replies. They are charged too. |
| Release the charge when a connection closes | Reconnecting in a loop during a stall piles up requests. They stay charged to the worker until they complete. |
| A limit per connection only | 4,096 connections of 32 MiB are not a useful bound. |
| A limit per worker too | Eight clients that stop in the middle of a 32 MiB write block the worker. Each connection now has 128 KiB of its own, and stalled holders are disconnected while the worker is full. |
| Pause NVMe sockets as NBD's | Deadlock: the data for an admitted write is behind a command that waits for the budget. NVMe commands wait in their queue instead, which the protocol bounds at 128. |

Each request is charged 4 KiB besides its payload, so that one number bounds both bytes and request counts.

## The completion callback

A callback that keeps its connection alive needs a `shared_ptr` and a request id: 24 bytes, which is a heap allocation per
request in `AnyInvocable`. The worker instead has one table of submitted requests, and the callback holds the table's
address, an index and the reset count: 16 bytes. Closing a connection clears its entries, and a reset makes all earlier
callbacks do nothing. The payload is the only allocation that a write makes in the frontend.

In one `perf` profile of a `dev` controller at 30,000 writes/s, the frontend's own functions had 0.5% of the samples with
NBD and 1.7% with NVMe/TCP. That excludes the payload copy and the system calls.
