# Reads stopped in a bucket outage with two failed drives, after a third was late

- **Found by** an independent model tester of the core.
- **Symptom.** A drive paused for 0.8 s during flushes, and the bucket failed before its refill. After two other drives of its drive group failed,
  reads of those segments waited for the bucket. Nothing was lost.
- **Cause.** The controller uploaded the strips of a bypassed drive and never sent them to it, and refill reads only objects.
- **Fix.** The controller also sends each such strip in an `OfferStrip` request, and does not wait for the reply. The drive serves it from its
  overflow memory, and refill stores it from there once it is live. The request causes no upload, so it cannot recreate a deleted object.
  It takes no strip lock, which a hung download can hold.
- **Cost.** One more message type, and two copies of each bypassed strip in memory. A slow drive's connection carries the strips that it would
  have downloaded, within the existing limit of 128 MiB of pending requests.
- **Tests.** `bypassed_strip_stops_reads_in_outage.py`, and `SegmentWrite.*BypassedDrive*`.

## Still open

A drive misses strips while it is disconnected, as after 3 s of silence, or above that limit or its 512 MiB of overflow memory. If the bucket
fails before the refill, it remains a third failed drive for those segments. `unrefilled_drive_stops_reads_in_outage.py` is an expected failure.

No fix was tried. Drives have no connections to each other, so the owner would have to learn which strips a drive lacks, rebuild them
from the other drives, and send them with `OfferStrip`.
