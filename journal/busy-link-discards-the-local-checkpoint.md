# A busy link made shards discard intact local checkpoints

- **Found by** an independent model tester, with the default layout and a controller limited to 1 Gbit/s.
- **Symptom.** In a bucket outage of 20 s under bulk writes, shards returned to the durable checkpoint 8 to 10 times, and sent their backlogs again. No drive had failed.
- **Cause.** The queries that check the backlog waited behind strips of 8 MiB on the same connection, and their timeouts counted as silent drives.
- **Fix.** `LocalSegments` has separate connections for stores, for queries and upload requests, and for reads.
- **Test.** `QueriesAndUploadsDoNotWaitBehindStripsOnABusyLink`.
- **Cost.** Two more connections per background thread and drive, once uploads have stalled or a drive has been bypassed.
- **Rejected by reasoning.** Returning only if heartbeats fail too: with 3 hung local disks they pass, and the backlog would never be uploaded.
