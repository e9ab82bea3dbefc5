# Log ownership and fencing

## Problem

Two live controllers share 14 drives. A write must be acknowledged in under 1 ms, survive one controller plus two
drives, and never be acknowledged by a controller that has been replaced. Cloud VMs have no shared disks, no SCSI
reservations and no power fencing, and a VM can be paused with its clock.

## How other systems do it

These facts come from vendors' documentation and papers as summarized in a survey made before the project began. We did
not run these systems.

| System | Log owner | Fencing | Failover |
|---|---|---|---|
| Pure FlashArray and Cloud Block Store | Stateless controllers over shared NVRAM, or over 7 or 14 drive VMs. One primary is believed to run the back end (unverified). | Reservations on the shared drives (unverified) | Must beat a 30 s host timeout (unverified) |
| NetApp ONTAP | Each node owns its volumes, and mirrors its NVRAM to its partner | SCSI reservations; a mediator in the cloud | Detection alone about 15 s; 60 s in AWS |
| Dell PowerStore | Shared NVRAM; either node commits any I/O | Not published | Not published |
| BookKeeper | One writer per ledger, with write and acknowledgment quorums | A durable fence on enough members to block every quorum; the ledger is closed in a metadata store | Reads forward from the last confirmed entry and replicates again |
| Aurora | One writer, 4 of 6 | An epoch on a write quorum; no lease wait, no replay before opening | Usually under 10 s |
| Ceph RBD | An exclusive lock per image | A block list in the cluster map; read leases | Waits for the map to spread |

Nearly all have one writer per log stream, and forward from the other path. The hardware arrays rely on a device that
enforces exclusion. The cloud logs get the same effect from an epoch that a quorum stores.

## What vdarray does

One log stream per shard, with one owner at a time, fenced by an epoch on the drives themselves.

| Option | Verdict |
|---|---|
| One primary for everything | Half of the controller capacity is idle. |
| Both controllers write any block | An ordering step on every write. |
| A mediator, etcd, or conditional PUT in the bucket | Failover would depend on one more service. Several S3 servers get conditional PUT wrong. |
| Read leases | Unsafe when a VM's clock stops with it, and takeover has to wait them out. An epoch check beside each read costs one round trip that overlaps the data fetch. |
| Epochs on the drives (chosen) | 4 of 7 acknowledge and 5 of 7 fence, so any fence holds 2 fragments of every committed record. That is exactly what two lost drives leave. |

## Changes to the starting design

**Repair the tail instead of rewriting it.** The first design rewrote the old owner's in-flight records under the new
epoch, after committing the old root once more. On a ring, each failed attempt would then use up reserved space that only
a flush can free, and the bucket may be down. A record's `(epoch, sequence)` already names one content, so takeover sends
the missing fragments unchanged and a drive stores each once. The extra root commit goes too: the root that closes the
range keeps the members, which is all that the one-slot-at-a-time rule needs.

**Record new boot ids last.** The first design recorded restarted drives as members before it fixed the end of the log.
After a crash between the two, the next takeover could proceed with 5 replies that include an old device, see one
fragment of an acknowledged record above the known commit point, and drop it. The one root now carries both.

**Five slots, not only five members.** Review found a schedule within the budget that gave two owners. Members are
a b c d e x y, and d has restarted. Takeover 1 fences a b c e and the restarted d. Takeover 2 fences a b c x y, commits,
and acknowledges a write. Then x and y restart with old devices and answer takeover 1, which now has all 7 slots,
substitutes the three restarted drives, and commits its root on d e x y without meeting takeover 2. A second round of
fences does not help, because takeover 2 can collect x and y first. Requiring the fence and the first root on 5 slots of
any identity does: two such sets share 3 slots, of which at most 2 forget. It costs nothing within the budget.
A second round of fences was added later, against [a different schedule](spin-model.md).

**The catalog's epoch is the session.** "A controller whose peer ended its session resets its clients" needs the peer's
decision to be visible even to a controller that owned no shard, and a timeout cannot show that. Declaring the peer failed
is therefore a takeover of the catalog, every fence carries that epoch, and a controller that finds a catalog root of
its peer that it never joined resets its clients. The price: failover needs the catalog's group to be within its budget.

**The catalog is a root.** It has no records and no flush. An update commits the whole catalog, about 50 bytes per
volume, on 7 drives. A log for it would have saved bytes on a path that runs a few times a day.

**Every write has an origin.** Local writes need exactly-once retry too, because an owner reacquires its own shard after
drives restart or a planned move. One router handles both cases. It sends a piece once per epoch, so a retry is only ever
checked against a recovered, committed log, and there is no "original still in flight" case.

**Partial blocks are merged late.** Merging at the owner before logging would put a read, possibly from the bucket, on
the acknowledgment path, and would need a per-block wait queue to keep order. Records carry byte ranges instead.

**A full ring must let its last records in.** The ring frees space only at its tail. A record that some drives accepted
and the others refused pinned the tail and could never commit. Records that were sent before the log filled may now use
the reserve, and new ones are not sent until 4 drives have room.
