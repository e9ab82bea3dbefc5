# Array-wide restore points

## Problem

Each shard flushed and copied its root by itself. After the loss of all nodes, PostgreSQL's data and log volumes were restored 11 s
apart, both as `complete`, and the database did not start. With the simulator's new `one instant` check, 2 of seeds 1 to 60 fail if the
restore reads root copies.

## Options

Only the chosen ones were built. The others were rejected by reasoning, without numbers.

| Question | Chosen | Rejected |
|---|---|---|
| What waits at a marker | Acknowledgments. The exchange overlaps the commit of the first later record. | Admission, which adds the whole exchange to those writes. |
| What a marker is | A sequence number in the owner's memory. A takeover abandons it. | A log record. A successor cannot know whether results were released early, so it would abandon the marker anyway. |
| How the steps travel | One peer message per step, between the control threads | Requests through the routers: one message per shard, and a queue behind a shard without an owner. |
| Cadence | 90% of `store.flush_age`, whose default fell from 30 s to 5 s | A second setting, with which a long `store.flush_age` would mean nothing. |
| Retention across a takeover | The root stores the highest reported segment id, and owners list the manifests | The checkpoints themselves in the root: two more states of 8 KiB do not fit in 28 KiB. |
| Deleting retained segments | The deleter remembers their ids | An orphan sweep per restore point, which lists the whole shard every 5 s. |

## Costs

A write gains one comparison and one look-up in a map that is usually empty. A lightly written shard flushes every 4.5 s in place of
30 s, so it makes up to 6.7 times as many PUT requests. A marker can delay the writes of 1.5 ms in 4.5 s, which is 0.03% of them. These
are computed: the p99 at 250,000 writes/s has not been measured with markers.

A fixed timeout of 1.5 ms would give an overloaded array no restore point at all. It therefore doubles after 6 timeouts in a row at
which every shard answered.

## Wrong guesses

- **A hold with the catalog of its instant needs no rule for deleted volumes.** A takeover gives a pending hold a later marker, so a
  volume that was deleted in between silently left the hold. A deleted volume now lists the ids of the pending holds.
- **Every view starts new owners.** Shards can outlast a role, so a marker of an earlier view is retained like a predecessor's.
- **A hold can wait for the root copies, as a restore point does.** It then hung while only `roots/` refused uploads.
- **The existing mutation tests still apply.** Retention hid the removal of `kCopyRootBeforeDelete`, and the report of foreign
  manifests that of `kReportForeignRootCopy`.
