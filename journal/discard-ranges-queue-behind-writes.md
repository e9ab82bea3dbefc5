# An NVMe discard of 256 ranges exceeds Linux's 30 s timeout under ordinary write load

- Script: `discard_ranges_queue_behind_writes.py`. No fault and no limit; `healthy`. The discard is still open after 31 s
  while the volume's writes take 0.22 s at the median. With one range it takes under 0.1 s. With 16 KiB writes (median
  36 ms) it took 24 s. The script needs a mean write latency over 0.12 s, so under about 260 MB/s for the volume.
- Cause: `IoQueue::submit_range` submits one range at a time, and each goes to the end of the association's random write
  flow, so the command takes 256 times the flow's queueing delay. Later ranges have `arrival_time = nullopt`, so
  `cancel_overdue_requests` never sees the command's age. Only a volume with a limit has a deadline.
- Found by an independent model tester of clients.
- Fix: a command submits all its ranges at once, and completes with the first error after the last result. Discards have their own flow, so
  that the association's writes do not wait behind the ranges.
- Cost: a discard takes 4 KiB of the write memory budget per range. The other ranges still run after one has failed.
- Tests: the script, and `NvmeIoTest.ADeallocationSubmitsAllRangesAtOnceAndReportsTheErrorOfAny`.
