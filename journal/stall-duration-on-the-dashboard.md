# The dashboard showed a second of latency in a stall of 30 s

**Problem.** With the object store stopped for 34 s under `bench --multipath`, no write completed from the sixth second on. The
oldest waiting request was never older than 1.04 s.

**Cause.** The first guess was that backpressure moves the queue into the client. In fact the client resends each request on a new
connection after a second, and the array measures each copy from its own arrival. The health was `stalled` throughout.

**Options.** The array cannot recognize a resent request. The time since a shard's last progress restarts with each takeover. The
events of a stall already have its start and end, and survive a controller, so the dashboard draws those, and the status names the volumes.
