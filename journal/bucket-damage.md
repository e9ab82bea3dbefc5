# Damage in the bucket

A review traced four ways in which a fault of the bucket became a loss of data or of availability. No test had damaged
anything there but strips. None of these changes is on the data path, and none was timed.

## A drive dropped the last copy of a strip

A drive took three absent objects of a segment for a missed deletion. An emptied bucket, an expiry rule and a wrong bucket
look the same. The only guard was an empty listing, which one new upload defeats, and which scrub did not wait for.

| Option | Verdict |
|---|---|
| Stop dropping above some share of the disk | Deleting a large volume while a drive is down exceeds any threshold. |
| Ask the owner whether the segment is live | Exact, but needs a new message, and drives that call controllers. |
| Test for root copies | Owners upload them again, so they are no evidence. |
| **A marker that only `array create` and `array restore` write** | One GET per dropped strip. A wrong upload costs only space until the next orphan sweep. |

The marker is empty, so it has no bit to flip. Nothing rewrites it automatically, because no node knows when every drive,
including one that is down, has uploaded its strips. It misses a deletion that is limited to `strips/`, and a rollback.
[Live sets](live-sets.md) have replaced it.

## One flipped bit in a root copy blocked the restore

Falling back to an older copy is unsafe, as that root can refer to deleted segments. Two objects would double the requests
of every checkpoint. The object now holds the root twice, in halves, so the second is found without trusting a length in
the first. The owner verifies it every 30 s, which also replaces a lost object. It first lists newer keys, or a deposed
owner would bring back a copy that its successor had deleted.

## A shard without a root copy was restored empty

Its owner then deleted every strip as an orphan. Restore cannot tell a lost copy from an array that died before its first
one, so the operator decides with a flag.

## One unreadable object stopped refill and scrub

Suspects preceded missing strips, failures reduced the concurrency to 1, and scrub waited for an empty queue. A failed
suspect now joins the pass over the missing strips. Retrying on a timer was rejected, because enough failing objects fill
any interval with their backoff. The cost is that a verification that fails once during a refill can wait for a whole pass.

## A deletion just before a total loss leaked its space

The catalog can reach the bucket without a volume before the shard's root that drops its blocks does. A restore from that
moment kept the blocks for ever. Waiting for the root copy would make deletion depend on the bucket, so the catalog lists
the last 1,024 deletions instead, in 6 KiB, and the leader repeats them after a restore. Turning them back into volume
entries would have needed no change in the leader, but could push a full catalog over its size limit.

## A failed removal was never repeated

Four simulator seeds in 225,000, among them 33964, left a strip file without an object. The local disk was failing when the
deletion arrived, and the drive relied on its next directory scan, which can be a week away. It now repeats failed removals every
second. A scan for each failure was rejected, as it also lists the bucket.
