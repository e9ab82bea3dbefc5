# Closing many connections stalled a worker

**Found by** an independent model tester of the client protocols. A client with 12,000 connections and one waiting read on
each exited. The worker was busy for 2 s, and its controller yielded.

**Cause.** Each close scanned all requests of the pool and all flows of the scheduler.

**Fix.** A connection lists its own requests, and the closes of one iteration share one scan of the scheduler per shard.

**Cost.** A cancellation takes effect one iteration later.

**Tests.** `tests/reproductions/clients/closing_many_connections_deposes_controller.py`.

## Other clients still waited for up to 0.7 s

**Found by** CI on a busy machine, with the same script.

**Cause.** `perf` showed 0.53 s of the worker's CPU time: 0.2 s in scans, because an iteration sees only a few closes,
and 0.18 s in resetting and closing sockets. The worker fell behind the closing client, and other clients' requests
waited behind the unread closes.

**Fix.** A router starts no cancelled piece of a closed connection, and scans once a quarter as many connections have
closed as there are flows, or after 50 ms. If a client has closed and its socket has no unacknowledged output, the reset
is queued. Each iteration runs two queued resets, and each new connection one.

**Cost.** A cancelled request holds its buffer, and delays overlapping writes, for up to 50 ms. One `ioctl` per close (not
measured).

**Test.** `RequestSchedulerTest.CancellationsAmongManyFlowsShareOneScanAndStartNoPiece`.

**Failed attempts.** Fewer scans alone left waits of 0.2 to 0.3 s.
