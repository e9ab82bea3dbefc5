# A new log's commit waits behind its connection's checkpoint

- **Found by** an independent model tester of the scheduler. Open; no fix was tried.
- **Symptom.** After two commits within one log page, the third waited 12.5 s behind 1,000 pages of the same connection, at a limit of 80 IOPS.
  It showed in 2 of 10 trials, and in 3 of 5 before [exact rewrites shared streams](rewritten-pages-became-logs.md).
- **Cause, by reading.** Rewritten pages occupy the stream detector's entries. The new log's entry loses a collision, so its commits join the random flow.
- **Test.** `new_log_waits_behind_checkpoint.py`, an expected failure.
