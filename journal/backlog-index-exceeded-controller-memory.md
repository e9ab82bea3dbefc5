# The index of a backlog could exceed a controller's memory

- **Found by** an independent model tester, as the remainder of [the drive's limit](log-index-exceeded-memory.md).
- **Symptom.** A return to the durable checkpoint indexes every block in the logs, at about 30 bytes each. Only the logs' size limited their number, and compressible
  blocks take almost none of it. Each controller would run out of memory in turn. This was computed, not seen.
- **Fix.** Each controller's heartbeat tells the drives how many index entries it can afford. A drive counts them like its fragments, and reports the highest fill,
  so flush requests, backpressure and `status` follow.
- **Rejected.** A count on the shard's owner is lost in a takeover, which reads no record below the local checkpoint.
- **Remaining.** A drive of release 0.6 ignores the limit.
- **Test.** `BacklogMemoryTest.LogsAreFullBeforeTheirIndexTakesAThirdOfAControllersMemory`.
- **Cost.** A few additions per fragment. A controller with under 14 GiB bridges less than 10 minutes at 250,000 writes/s.
