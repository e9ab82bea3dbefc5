# A deposed controller acknowledged writes

**Found by** an independent model tester of the control plane.

**Symptom.** In a partition between {controller 0, drive group 0} and {controller 1, drive group 1}, controller 0 led a new view.
Controller 1 went on acknowledging writes, also to a volume that had since been deleted.

**Cause.** A view was fenced shard by shard, on drives that the new leader did not reach.

**Fix.** `ViewGate` holds every successful reply until 4 drives of the catalog's drive group have confirmed the view, in answer to a message
sent after the request arrived. The check runs beside the append, and a worker's requests share one per batch. A request
that took over 10 ms gets a new check when it completes. A drive process counts only once a catalog read has succeeded since it started,
because it can have forgotten a fence. A worker that gets no answer in 40 ms also asks through the leader.

**Rejected.** A lease would make the promise depend on clocks. A leader that waits until it has fenced every drive group could not
open the catalog, and so not replace a drive, while one drive group and its peer are down.

**Cost.** Up to 5 small messages and their replies per batch of each worker, which [was too much](survivor-fell-behind.md). At 2,000 writes/s on 4 CPUs of an overloaded machine,
p50 was 1.2 to 1.8 ms against 0.9 to 1.1 ms for release 0.2, in three runs each that also include other fixes. All
volumes now stall while 4 or more drives of drive group 0 are down, and while the catalog changes its owner.

**Tests.** `DepositionTest` in `tests/simulation/takeover_test.cpp`, the mutation `ConfirmViewBeforeReply`, and
`tests/reproductions/takeover/deposed_controller_acknowledges_writes.py`.

The change moved the simulator's timing, which exposed a blind spot: a starved worker that ran just when it was sampled was late in only half of
the intervals, and its controller did not yield. Workers are now sampled five times per interval.
