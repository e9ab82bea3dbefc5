# Bucket access: detection, hand-over and the age of the restore point

## Problem

A controller with expired credentials logged nothing and kept its shards. The drives upload the strips, so flush went on,
and the lag read 0.0 s. But no root reached the bucket, so a restore returned old data, and nothing could be deleted. With a
drive down as well, flush stopped, the logs filled, and the volumes of both controllers stalled for 119 s, until access
returned. A complete outage was `healthy` until writes had stalled.

## Detection

| Option | Result |
|---|---|
| Count the errors of ordinary requests | Sees nothing on an idle array, takes 15 s for a hang, and cannot see the end of a fault on a controller without shards |
| Probe with one GET | Misses a policy that denies one other operation |
| Probe with all four operations each second on every node | 83 million PUT and LIST requests a month with 16 nodes |
| That on the controllers; on drives GET each second, and the rest every 10 s unless in use | 18 million. Chosen |

The probe object is never deleted; DELETE is tested on a key that does not exist. A tool that copies the bucket would
otherwise fail on a listed object that has vanished.

Probes miss a denial of one prefix, so ordinary requests count as well. The first version only let their failures expire. A
controller that was denied `roots/` then looked well as soon as it had no shards, and the simulator showed 8 moves in 2
minutes. Now a denied directory becomes the target of the probes, and the shards move once. For failures that no probe
reproduces, such as a path that drops large packets, only the backoff remains.

## Hand-over

- **A new view, as for a failed controller,** closes the client connections of a controller that can still forward. Moving
  the shards within the view keeps them. The leader cannot give up the catalog that way, so it relays the catalog's
  requests through the follower. Only partitioned controllers hold an election.
- **Moving as soon as one controller fails and the other does not** moves shards at the start and the end of a complete
  outage, because the two notice up to 1 s apart. The difference must last 2 s. On real processes the peer owned every
  shard after 3.4 to 4.1 s, and the old owner served until then.
- **Drives that always refuse uploads while their probes fail** would make the controllers repeat every upload in a complete
  outage. They refuse only while a controller reports access. Without that refusal, four drives without responses delayed
  each segment by the request timeout of 15 s.

## Age of the restore point

- The time of the last copied checkpoint is wrong for a shard that was idle for a month and has just been written.
- Remembering the peer's reports loses the age when the only controller restarts.
- A timestamp in each record does not fit into the 64-byte header.

The owner therefore stores the time of the oldest uncopied change in the root. Updating it 1 s after each change cost 1.3% of
the throughput in `SlowDriveTest`, whose log devices write 512 KiB/s, and raised its p99 from 31 to 39 ms. Now it is updated with
checkpoints, and gets a root of its own only if it is set, cleared, or wrong by 5 s.

## Time until writes stall

The old estimate was the time until a write buffer or the logs were completely full. But admission limits a volume to 4 MB/s at 84% of the
buffer, and to 40 MB/s at 74%, and full is then approached ever more slowly. For a database the stall starts when its writes
queue, so the estimate now ends there.

That version still predicted 15 s where 2 KiB writes at 1,000/s fell behind after 3 s. It derived the logs' growth from the written bytes, but a log
device pads each small batch to 4 KiB. The estimate now uses the measured growth where that is higher, and predicted 19 and 30 s
for stalls that came after 23 and 26 s.

## Responses without an ETag

Requiring the header would reject services and proxies that omit it, and ignoring it accepts a load balancer's empty
`200 OK` as a stored object. A listing of the key decides, which costs nothing on a service that sends the header.
