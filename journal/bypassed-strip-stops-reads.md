# Reads stop in a bucket outage with two failed drives, after a third was late

- **Found by** an independent model tester of the core. Fixed with [local checkpoints](local-checkpoints.md).
- **Symptom.** A drive paused for 0.8 s during flushes, and the bucket failed before its refill. After two other drives of its drive group failed,
  reads of those segments waited for the bucket. Nothing is lost.
- **Cause.** The controller uploads the strips of a late drive itself, and refill reads only objects. Nothing rebuilds a strip from the other six drives.
- **Failed attempt.** Commit 00dd901 also sent a bypassed drive its strips, without waiting for a reply. That cured the reproduction, and was
  reverted. An independent model tester limited one drive's link to 8 Mbit/s: live sets then queued behind up to 128 MiB of strips, so the drive
  stopped refilling while `drive can-stop` approved a sibling. That needs no bucket outage, and so is worse.
- **What a fix needs.** Those strips on a connection of their own, and a rebuild for a drive that was disconnected.
  Drives have no connections to each other. The owner would have to learn which strips a drive lacks, rebuild them, and send them
  in a request that stores a strip without uploading it.
- **Test.** `bypassed_strip_stops_reads_in_outage.py`, an expected failure, also with `--disconnected`.
