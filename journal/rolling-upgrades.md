# Rolling upgrades

## Problem

Each of the four upgrades up to 0.5 changed the protocol version, and so stopped every node. After such a stop a takeover
needs all 7 drives of a group. With one dead drive the array stayed stalled, and `status` showed 0 volumes.

## The feature version

Tagged fields already let two releases read each other. What was missing was a point at which a release may start to use
what its predecessor would misread, and the certainty that no predecessor takes part from then on.

| Where finalization takes effect first | Outcome |
|---|---|
| The catalog | Rejected by reasoning. If both controllers die just after the commit, an old controller can fence and rewrite the catalog's root before it decodes the catalog. |
| A field of the catalog's root, which drives inspect | Rejected by reasoning. An uncommitted root leaves some drives finalized, so it needs a rule that completes the finalization anyway. Other drive groups need a message as well. |
| The drives' superblocks, then the catalog | Chosen. The catalog changes only once 5 drives of its group refuse old controllers. Any controller propagates the highest version that it sees, so one drive that has stored it completes the finalization. |

Two faults were found by reading, before any test:

- The handshake's proof covered the identity as the receiver encoded it again. A release that added a field to the identity
  would have been refused with "wrong array secret". The identity now travels as bytes.
- The first service asked each drive once per connection. If the follower raised one drive and died, the leader never
  learned of it. It now asks every heartbeat interval, but only while its release is ahead of the array.

An old controller keeps running and is refused, like one with a wrong setting. An exit would have needed a rule on how many
refusals to believe, and `status` shows a running one for as long as it lasts.

## The second build

| Option | Cost |
|---|---|
| A whole build with a macro | 35 CPU-minutes, and test code in the product |
| A field in the catalog or the heartbeat | Nearly every source includes those |
| A patch file | Fails on any nearby edit |
| Regular-expression edits of copies, and their includers | 18 objects. Chosen. The stored field is in the superblock, which only the drive's log code includes. |

## Detecting a format change

Golden bytes of sample values miss a new struct, and a field that the sample leaves out. Reflection through `visit_fields`
cannot reach structs that are private to a source file. So a script reads the sources, in under 2 s. Its first version resolved
names without their scope, and pulled `Executor` and `Future` into the record through an unrelated `Piece`. Hand-written
encoders are covered by a digest of their tokens, so a refactoring of a released one needs an explicit confirmation.

## Measurements

A `dev` array on 4 CPUs of a busy machine, under a checked load of 1,000 requests/s. The test upgrades 5 nodes, kills a controller
and a drive of each release, goes back, upgrades all nodes and finalizes.

| Array and protocol | Longest request | Duration |
|---|---|---|
| 14 drives, NBD | 48 ms | 40 s |
| 7 drives, NVMe/TCP | 63 ms | 36 s |

Against the real 0.5.0, `array upgrade check` takes 0.04 s. With a dead drive it refused, and the upgrade, done anyway, stalled.
After a blank drive had joined it approved, and the array came back with its data, also with one controller down. That run showed
that a controller of 0.5 appeared merely as "down", because it is the client and never gets as far as its identity. Servers now record its host.

The first 200 simulator seeds with upgrades had 4 failures, all in the harness: a drill's nodes had the old release, and the
restore of the finalized array rightly refused them.
