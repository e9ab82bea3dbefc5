# The event and audit log

## Problem

One token permitted everything, and a deletion's log line named no user or address. The record has to survive both controllers,
which keep nothing on disk, and refused requests must not flood it.

## Where records go

| Option | Verdict |
|---|---|
| The bucket alone | An outage either blocks every change, or loses records with the controllers. |
| A ring in the catalog | Whoever can add records can evict the one that matters. |
| A hidden volume | Unwritable when the array is full, which is when volumes must be deleted. |
| **The newest in the catalog, and sealed batches in the bucket** | Chosen. A record is as durable as the change. It takes 128 KiB of the catalog's 2 MiB. |

None was measured against another. The reserve matters: without it, a full catalog would refuse the record of the deletion that
makes room.

## A crash between a change and its record

Adding the record to the change's own catalog update would be atomic, but would need each handler's help, and would miss changes
such as a drain. The routing layer commits the record first, and the result afterwards. A change then takes three commits in
place of one, and a crash leaves a record with an unknown result, never a change without a record.

A forced takeover is needed exactly when the catalog is offline, so such routes run with their record in memory. Revocation joined
them on review: a stolen administrator token could otherwise fill the log during a bucket outage, and block its own revocation.
So did `host revoke`, which fences a host, and `volume undelete`, because the 24 hours go on during an outage.

## Floods

A rate limit that drops refusals lets a flood hide the one of interest. So every refusal is counted, details are limited by source,
and requests with a valid token have their own limits. The first design sealed batches in order of arrival. A refusal whose count
kept rising would then have been appended to each new batch, which is a flood again, so events stay unsealed until they are final.

## Events

Hooks in the coordinator would miss whatever a dying leader does not commit. Instead the leader compares the status with the last
reported states, which are in the catalog. Two faults showed in a browser:

- A wiped drive of a small array finished its refill between two polls. A changed log id or boot id is now an event too.
- While three drives of the catalog's group were paused, the follower's dashboard showed no stall, as the event was only in the
  leader's memory. The test failed in 3 of 12 runs; in the one examined, controller 1 led. A query now asks the peer.
