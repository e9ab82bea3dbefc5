# NVMe reservations live in the catalog

**Problem.** Cluster managers could not fence a host through NVMe. A preemption must be durable, the same through both controllers, and
complete only after the last write of the preempted host.

**Decision.** The state is a map in the catalog. The owner checks each piece where it orders writes, against its own catalog. Every reservation
command then sends `kEnforceCatalog`, as a revocation does. An array without registrants pays one branch per piece, and each request has 8 more bytes.
Otherwise a piece costs one hash look-up. That CPU cost was not measured.

| Option | Why not (by argument) |
|---|---|
| A record in the shard's log | It orders itself with the writes, but needs a record type, checkpoint space, replay, and a header scan before a new owner admits anything. |
| Check in the frontend | A paused controller holds writes that have passed the check. |
| Wait for the owner only after a successful preemption | A host whose preemption was interrupted reads a report, or repeats the command and gets a conflict. Either tells it that the other host is fenced. |
| The Host Identifier alone names a registrant | Cloned machines share `/etc/nvme/hostid`, as the test guests do. Both would be the holder. |
| Give a path error when a catalog update is interrupted | That is when hosts fence. Unregister, replace and preempt are not idempotent, so the state keeps the ids of its last 8 commands, and the controller retries. |
| Keep reservations in a restore | The holder at the restore point can have been fenced since. |

**Aborts are retryable.** A command that predates its host's preemption is recognized by the catalog version of its worker. A worker that is behind
makes a later command look the same, so Do Not Retry would give a legitimate write an I/O error.

**Cost of a command.** It rewrites the whole catalog, so its latency grows with the catalog. Concurrent commands share a commit.
On a `dev` array on 4 CPUs of a machine with a load of 70, 40 preemptions through alternating controllers took:

| Volumes | Median (ms) | Maximum (ms) |
|---|---|---|
| 2 | 1.2 | 5.1 |
| 400 | 3.0 | 9.5 |
| 4,000 | 23.9 | 38.5 |

**Wrong first attempt.** Reads were aborted too. A preempted host that may still read then got an abort from a worker that was one update behind, in the first
run of `test_reservations.py`. Only writes are aborted now.

**Tests.** 100 seeds of `--schedule EnforceReservationBeforeReply` pass. Without the wait for the owner, 12 of 12 seeds apply a write after the preemption.
