# Reads stop in a bucket outage with two failed drives, after a third was late

- **Found by** an independent model tester of the core. Open; no fix was tried.
- **Symptom.** A drive paused for 0.8 s during flushes, and the bucket failed before its refill. After two other drives of its drive group failed,
  reads of those segments waited for the bucket. Nothing is lost.
- **Cause.** The controller uploads the strips of a late drive itself, and refill reads only objects. Nothing rebuilds a strip from the other six drives.
- **What a fix needs.** Drives have no connections to each other. The owner would have to learn which strips a drive lacks, rebuild them, and send them
  in a request that stores a strip without uploading it.
- **Test.** `bypassed_strip_stops_reads_in_outage.py`, an expected failure.
