# A controller yielded because of its own work

**Found by** an independent model tester of the clients, and the project's own check of the guarantees.

**Symptom.** One client's stream of invalid NBD requests made a healthy controller reset all its clients. Another controller once
yielded to its idle peer while it flushed the backlog of a bucket outage.

**Cause.** Lateness was excused only by requests that reached a shard. Requests that are answered at once also had no bound per iteration of
the worker, so that it could miss its heartbeats.

**Fix.** A worker that gets 30% of a CPU or more is busy, and its lateness does not count. No lateness counts while the controller's unflushed
data shrinks by over 24 MiB in 2 s. A connection gives way to other work after every 1,024 headers and payloads. Without that bound,
the controller no longer yielded, but its peer declared it failed.

The test of the second symptom later failed on 21 of 24 seeds. The 20 concurrent flushes finish together after 1.4 s, and the controller
yielded after 1.5 s. While a backlog of over 24 MiB has begun to shrink, the comparison now takes 0.8 s longer.

**Cost.** A controller with a real fault yields later while it is catching up. The second symptom was reproduced only in the simulator.

**Tests.** `ProgressTest.WorkerThatIsLateBecauseOfItsOwnWorkCausesNoTakeover`, `ProgressTest.FlushOfABacklogCausesNoTakeover`, and
`tests/reproductions/clients/invalid_requests_depose_controller.py`.
