# Restore under a new identity, and holds

## Problem

A restored array took the id and the prefix of its source. On a5c42ec, with a `dev` array and 8 volumes:

- A drill on other drives swept the original's newer segments as orphans within 3 s. Every volume of the original then gave EIO.
- The drill's root copies had epochs 65,536 higher, so a later real restore chose the drill's state over flushed writes.
- A restore read only root copies. From a bucket that lacked strips, it exited with 0.

The only protection was a sentence in `--help`.

## Identity

| Option | Result |
|---|---|
| Same prefix, with a lease or a conditional PUT | Rejected: safety would depend on a clock or on the S3 server, and a drill would still be impossible. |
| Copy every object before serving | Rejected: 168 TB at 14 times 577 MB/s is 5.8 hours (computed) without service. |
| Server-side copy | Rejected: a strip's trailer has its array id, and the source can be at another provider. |
| New prefix for new segments, and a permanent reference to the old ones | Rejected: the source could never be deleted, nor a hold released. |
| New prefix, read-through, and refill uploads | Chosen. A live strip that the bucket lacks was to be uploaded again anyway; the source is one more place to get it. |

Chunk checksums include an array id, and rewriting them would mean parsing every strip and computing parity again. The
first ancestor's id therefore stays in them. Only the 48-byte trailer is rewritten.

"The source is no longer needed" is stored in the catalog once no live strip is absent. Leaving lost strips out of that
count looked natural, since the source does not have them. But a node without `[restore_source]` finds every strip lost,
and the array then advises deleting the only copy. The first version still did, as the drives' count of absent strips omits lost
ones. Its test missed that, because controllers without the setting send no live set.

## Identifiers that hosts see

Keeping them is what lets hosts resume after a disaster. Keeping them in a drill makes the drill look like two more paths
to production volumes. A flag alone is forgotten, so the restore also watches the source's bucket tokens. That adds 5 s to
a restore whose source has stopped. The clock decides no deletion: a wrong answer changes only the identifiers, is printed,
and can be corrected by repeating the command.

## Choosing the array

"The newest descendant" picks a discarded drill. "The latest write" picks a drill that was tested after an idle original
last flushed, or an old array that came back. A successor cannot be told from an unmarked drill of a stopped source at all.
So the restore drops only the candidates that cannot have newer data, and otherwise lists them.

## Holds

| Option | Result |
|---|---|
| Stop collection | Local disks fill. |
| Stop deletions | The bucket grows at the write rate: 1.4 GB/s at 250,000 writes/s, before collection (computed). |
| Keep every segment below an id | Bounded for one hold. With overlapping holds, such as nightly ones, nothing is ever freed. |
| Keep the segments of the held manifest | Chosen. The owner loads the held runs' footers. Until it has, it keeps every segment up to the held epoch. |

The catalog alone cannot bind a new owner, as its worker's copy can be older than the hold. The shard's root can, but 16
manifests of up to 8 KiB do not fit in its 28 KiB, so it has only the version of the held root, which is in the bucket.

Held objects were at first checked only through their root copy, so a hold could lose every strip while the array was
`healthy`. Running the restore's inspection on the leader would name volumes exactly, but indexes 800,000 strips per shard
on the control thread. Each owner instead reuses the listing of its orphan sweep, on a background thread.

## A running source without a hold

The restore first only warned, and the drill then lost its block maps within seconds.

| Option | Result |
|---|---|
| The source delays every deletion | Rejected: the bucket grows at the write rate, and no delay covers a copy of several hours. |
| The drill requests a hold through an object that the source polls | Rejected: it needs a prefix that both can use, a discarded drill would leave its hold, and a restore would no longer only read. |
| Use the newest existing hold | Rejected: whoever made it can release it at any time. |
| Refuse, and print the two commands | Chosen. It also stops a real restore from becoming a drill because one old controller still runs. |

## Missing data

A shard whose manifest cannot be opened acknowledges writes, never flushes them, and finally fills the logs of its drive
group. A copy made under load typically lacks exactly such a footer, so an accepted loss had to leave a manifest that opens.

| Option | Result |
|---|---|
| Drop the lost run | Older data or zeros appear in place of flushed writes, without an error. |
| Go back to the newest complete suffix of the runs | Often a valid earlier state, but its time is not recorded, and a relocation run cannot be separated from its base. A hold gives an earlier point that is known. |
| Keep the newer runs, and treat a miss as an error | Chosen. It costs one comparison on a miss, and the base run keeps the tombstones of those volumes. |

`array create` and `array restore` now upload first root copies. Before, a shard with neither a root copy nor strips could
be new or wholly lost, and was restored as zeros.

Not solved: a run whose footer is readable but some of whose pages are lost stays in the manifest, which saves its other
blocks and stops that shard's collection.
