# Old copies of log devices

## Problem

Takeover tolerates two old log devices. If a whole drive group is reverted to snapshots, its owners serve old data, upload
its roots under a new epoch, and delete every newer segment as an orphan.

The first check ran during the verification of the bucket, and compared flushed sequences. A review found four gaps:

- Hosts still read the old data.
- It ran only if no node was verified. On a `dev` array, reverting one of two drive groups and restarting the controllers
  gave `healthy`, and a later restore returned the old data.
- Collection changes a manifest without raising the flushed sequence.
- A denied listing counted as no evidence, and the next successful one deleted the segments.

A wrong guess: that reverted drives lose data under running owners too. An owner sends its root to each drive that
reconnects, and in the one run tried, the first drives had it before the fourth restarted.

## Options

| Option | Result |
|---|---|
| Compare more fields in the verifier | Rejected: a takeover raises the epoch and the segment floor before the comparison, which hides the evidence. |
| Wait for the bucket after every power cut | Rejected: a bucket outage would become an outage of the array. |
| Keep the found version in memory until the bucket answers | Rejected: a failover forgets it. |
| Store the found version in the root, and wait for up to 3 s | Chosen. One LIST per shard, as the key has the version. |

This changes the rule that a takeover never waits for the bucket, but only after 4 or more drives have restarted, when the
drive group has already been offline. The 3 s count from that takeover, so a later failover does not wait. The clock
decides only whether old data can be served: root copies, and so deletions, wait for the comparison without a timeout.

A later copy can also be a successor's, so the verdict needs 4 members that still promise the owner's epoch. One stale shard
stops the whole controller, as the other shards on those devices can have lost writes that were never flushed.

Versions alone were too strict. On old devices, an unchanged shard passes and copies a root of a new epoch, after which the
current devices were refused too. A later copy with the same data now only makes the owner take a higher epoch.

## Clones of an idle array

A clone with current roots passes the comparison. After it was discarded, the original said `healthy`, and a restore returned
the clone's data, whose root copies have higher epochs. An owner now reports any copy of a later epoch. It does not delete
it, because it cannot know which of the two the operator means to keep.

The leader also raises the catalog's version every 30 s, which costs one root commit and one root copy. Any older copy of the
devices then fails the comparison on the catalog. A clone that starts within that time is still accepted. That alone was not
enough: the clone's idle shards passed their own comparisons and copied their roots before the catalog's refusal stopped them.
After a restart, the leader therefore places no shard until the catalog has been compared, or 1 s has passed.

A copy of a stopped array is the likely case, and it stays current for any time. The first advance therefore comes 4 s after a
confirmed restart. It cannot come at once: on old devices whose catalog is unchanged, it would make the current devices look old
before another shard had stopped the controller.

Not built: a clone could watch the tokens before it writes one. That adds over 2 s to every start, and fails whenever the
original is slow or stopped.
