# Closing many connections stalled a worker

**Found by** an independent model tester of the client protocols. A client with 12,000 connections and one waiting read on
each exited. The worker was busy for 2 s, and its controller yielded.

**Cause.** Each close scanned all requests of the pool and all flows of the scheduler.

**Fix.** A connection lists its own requests, and the closes of one iteration share one scan of the scheduler per shard.

**Cost.** A cancellation takes effect one iteration later.

**Tests.** `tests/reproductions/clients/closing_many_connections_deposes_controller.py`.
