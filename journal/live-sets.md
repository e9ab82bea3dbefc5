# Live sets and bucket identity

## Problem

Drives inferred "deleted" from absent objects, guarded by a marker ([bucket-damage.md](bucket-damage.md)). An older copy of
the bucket has the marker too. After a rollback and one controller restart, the drives dropped their intact strips, which
were the last copies. A blank drive at a wrong bucket listed nothing, called itself filled, and uploaded new strips there.
`status` said `healthy` in both cases.

## Who says what is live

| Option | Verdict |
|---|---|
| More evidence from the bucket, such as a marker with a generation | A thinned bucket defeats any of it, and a strip without any copy stays invisible. |
| The drive asks about each unlisted strip | Finds no strip without a copy, and drives would call controllers. |
| A digest every second, and the whole set after a mismatch | The set changes several times per second under load, so a digest rarely matches without increments. |
| **A stream per shard and drive: the whole set once, then increments** | 20 bytes per segment. It replaced the backlog of missed keys, its overflow rule and the sender timeout. |

Runs are immutable and each segment is in one, so an increment costs time in proportion to the runs that changed. The
drive does not store the set, because an old copy of it would be one more thing to distrust.

The backlog also repeated deletions, which removed an object that a paused drive had uploaded late. A drive may not delete an
object on a live set, as the root copy or a hold can need it. The owner now sweeps for orphans within 30 s of a drive's return.

## Which bucket is the array's

| Option | Verdict |
|---|---|
| A constant marker | Every copy has it, and an emptied bucket does not. |
| A counter in the catalog and in the bucket | One catalog commit per step, and a leader at the wrong bucket cannot tell that from an emptied one. |
| A GET before and after each PUT | Two more round trips per strip, and a copy made since the last token still passes. |
| **A token per controller, and a vote** | 15 GETs and 1 PUT per second. Uploads between a change of route and the next round are repaired afterwards. |

A plain majority fails in a rolling restart with a wrong file, so verified nodes outvote any number of others. When all nodes
restart, an emptied bucket and a wrong empty one look the same, so the catalog stores the endpoint and bucket name.

## What the simulator found in the first versions

- The location was stored after the first verification. A bucket emptied before that was never accepted again (8 stalls in 600
  seeds; the 3 that were traced had this cause). `array create` now stores it.
- The vote needed 4 drives with bucket access. With GET denied to 4 of 7, a restarted controller never flushed (2 seeds in
  2,500). A controller at a stored location now needs no other reader, and one elsewhere needs one verified drive.
- Making reads wait for silent drives stalled them for ever on a drive group to which the worker had no log connection. Small
  reads there had been going to the bucket unnoticed.
- A directory scan overwrote the size of a file that had just been repaired with its listed, truncated one. The valid file then
  failed its checksum and was removed (1 seed in 2,000). A scan now skips strips that were stored since it began.
- A controller in standby has no catalog, so it was never verified, and could not replace a leader without bucket access. It now
  reads the stored locations from the drives.
- A new owner made its first root copy after 2 s, and was `healthy` meanwhile although the bucket had lost the previous one.
- After the bucket was emptied, the strips returned within a second and the array was `healthy`, but an owner probed its root
  copy only every 5 s. A drive's audit now makes the owners verify theirs, and they count as absent until then.
- When every drive's route changed, they outvoted the controllers and uploaded to the other bucket. After their return, the
  array was `healthy` for the 2 s before they read the new token. A controller is now verified only after that.
- A drive that resumed from a pause took the objects that had been deleted meanwhile for a loss, and listed its whole prefix.
  It now waits for current live sets.
- Verification delays the first root copy by a few round trips, and a total loss in that time left no catalog to restore.

## Every path that deletes

| Path | Finding |
|---|---|
| Repair and listings dropped local strips | Removed. |
| The directory scan removed other arrays' and drives' files | It keeps and reports them. Exiting was rejected: it costs a log member, and blocks a restore onto used disks. |
| Writing a strip first removed its file | Only a file that failed its checksum is removed first. |
| Deletion of segments and orphans | Needs a committed and copied root, and now a verified bucket. With old copies of all log devices it deleted every newer segment, so a takeover now [compares the root copies with the drives](old-log-devices.md). |
| Deletion of old root copies | Follows the upload of a newer one. After a rollback, that one can precede its strips, so the bucket is no restore point until `status` is `healthy`. |
| A read took an absent object for a deletion | It returned an I/O error while the strip's drive was only down. It now waits. |

## Finding thinned objects

A full listing of a million strips is 1,000 requests. One request per 5 s and drive covers a small array in 5 s and a full one
in 83 minutes. Any loss that it finds starts a full-speed listing, so only isolated losses wait that long.
