# Undelete

## Problem

A mistyped `volume delete` destroyed the data at once. Keeping it for 24 hours must not cause `ENOSPC`, and freeing the name lets a
reconnecting client open another volume.

## When to purge early

Writes fail at 85% live data. That figure only moves with a collection pass, and a pass of a large shard takes minutes. These were
compared by reasoning, and only the chosen one was built.

| Option | Verdict |
|---|---|
| When the array is full | Writes would wait for a whole pass. |
| At the capacity warning, 75% | The array is meant to run there, so undelete would never work. |
| When live, unmerged and unflushed bytes reach a threshold | Overwrites and a bucket outage reach it without any growth. |
| **Live and unmerged bytes over 83%, with live bytes over 78%; and writes to a full array wait while anything can be purged** | Chosen. The wait covers a small pool, whose write buffer can jump both thresholds. |

Purging until the live figure falls would purge every volume, because the figure lags. The leader therefore subtracts the bytes that the
shards expect their next pass to release, and waits at least 3 s after a purge for that estimate. In `test_space.py`, with two deleted volumes
of 25% each, growth to 50% purges only the older one, and no write is refused.

The first version trusted the pool's capacity, which is set by the smallest drive of each drive group. One drive that restarted with `16MiB`
for `16GiB` therefore purged every deleted volume within seconds. Such a drive now suspends purging. A rule on the stored fraction alone would
also cover the same mistake on all drives at once, but a small pool's write buffers can overfill it as much, and its writes would then wait for ever.

## The 24 hours

Comparing wall clock times would purge everything after one jump of the leader's clock, or after a weekend with the array stopped. The
leaders instead count minutes in the catalog. A failover loses less than one, which only lengthens the period.

## Reused names

| Client | What the array can know |
|---|---|
| NVMe | The namespace id, which is never reused. |
| NBD with `client=` | Deletion and renaming record a hash of the name and each client id, with the volume id. The client is refused another volume until it sends `id=`. |
| Stock NBD | Only the export name, so that name can carry `?id=N`. |

Refusing stock clients by their source address was rejected: it cannot tell a reconnection from a deliberate new attachment.

Accepting any client that the new volume already knows would be wrong when two volumes of one client swap names, so the record has the volume id.
`bench` reused one client id for volumes that it deletes and creates again; its id now includes the volume's.
