# What status reports, and how a local array is started

## Status

An operator acts on `status`, and scripts wait on it, so a wrong word in either direction costs something. Health is
derived in one pure function (`admin/health.cpp`) from one controller's view. The CLI, the dashboard and the alert
gauges all show its result.

Three first versions were wrong on a running array:

| First version | What was seen | Now |
|---|---|---|
| A shard without an owner means `stalled`. | A new, idle array reported `stalled` just after `cluster up`, while shards were being handed to the second controller. | A move between two serving controllers is `degraded`. |
| Report the first sample. | Directly after a controller was stopped, `status` said `stalled`, although takeover needed no operator. | While a shard has neither an owner nor a stated problem, the API samples again, 4 times at 50 ms. |
| Used capacity is the store's live bytes. | After 64 MiB had been written and flushed, it was 0 B: new data counts as live only after a collection pass. | Used is the stored bytes. Live bytes are shown beside it, and drive the warning, as they decide when a group is full. |

Full backpressure alone is not a stall either, as an overloaded array reaches it while it makes progress. It counts only
when the shard's oldest unflushed write is also more than 5 s old.

The client asks both controllers at once and takes the first that serves. Asking them in turn would cost a whole
timeout for each command while one is paused, and a standby controller would answer with its partial view. A change is
sent to one controller only and never retried, because a request that timed out may have been applied.

## Launcher

- **Processes.** A pid in `cluster.json` can be reused, above all after a reboot. Each is stored with its start time and
  the kernel's boot id, and is signalled through a pidfd that was opened before that comparison. A process that is
  already exiting is waited for, so that `kill -9` followed at once by `start-node` works.
- **Settings.** One option was to store the `--set` arguments and to generate the configuration at each start. That
  would discard edits to the file, so the file is the only source. CPUs are laid out again only when the affinity mask or
  the worker count has changed.
- **Ports.** Two launchers can find the same block free. Each therefore binds an abstract Unix socket named after the
  block until its nodes listen. Unlike a lock file, it has the scope of the network namespace and needs no clean-up.

Single measurements of the `dev` profile, on tmpfs on the 32-core VM while other work ran: creating an array took 0.34 s.
Idle, its 17 processes used 8.8% of one core and 98 MiB (PSS), besides 896 MiB of log files.
