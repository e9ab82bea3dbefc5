# Proving that a host still uses a path

## Problem

A Linux host that gives up on a path retries its writes on the other path at once, and sends no abort. The originals can
still be in a switch, a socket buffer or a paused controller. If one lands after a later write to the same block, the
block goes back in time. Both controllers can be healthy when this happens, so fencing controllers does not help.

The owner of a volume therefore holds a write that comes from another association than the host's previous write. The
frontend has to decide whether that write is a failover (apply it) or an abandoned original (never apply it). The two look
the same on the wire.

## Options

The options were compared by reasoning about schedules; only the last was built.

| Evidence that the host still uses the association | Verdict |
|---|---|
| The keep-alive timer has not expired | Depends on a clock, and a reset makes the host retry long before any timer fires. |
| The association is the newest | Both paths are connected in advance, and failback returns to the older one. |
| A keep-alive arrives after the write | It can have been delayed together with the write. It would also add up to half the keep-alive timeout to each failover. |
| The host reads the ANA log after a notice | The first design. The read can be the answer to an earlier notice, delayed together with the write, and it carries nothing that names the notice. |
| The host posts its next event request after a notice | Chosen. |

The controller advertises a limit of one outstanding event request. The host therefore cannot send the next one before it
has received the completion of the last, which the controller sends only after it has held the write. That makes it a
challenge and a response without a nonce. A host that has begun to tear down the association posts no further request.

The cost is one round trip on the admin queue, and one read of the ANA log by the host, at the first write to a volume and
at each change of path. All writes that are held when a notice is sent share it, over all queues and volumes.

Two consequences:

- Notices are not masked until their log page is read, although the specification describes that. A host without
  multipath never reads the ANA log, and its second challenge would never be sent.
- A queue id can be connected once per association, and a controller reset starts a new association. Otherwise a
  replacement connection would vouch for the writes abandoned on its predecessor.

NBD has no host identity and no message from server to client, so the client supplies the order: a generation in the
export name, stored in the catalog. The proof is a confirmed catalog read that shows the generation is still the highest.

## Evidence

- `NvmeIoTest.HeldWriteIsReleasedByTheNextEventRequestAndNotByALogRead` and `NoticeSentBeforeTheWriteProvesNothing` are
  the schedules that defeat the ANA log read.
- `test_abandoned_writes.py` delivers whole and partial writes late to real controllers.
- `test_linux_guest.py` holds every packet of one link until Linux 6.1 has failed over and written newer data, and then
  delivers them.
