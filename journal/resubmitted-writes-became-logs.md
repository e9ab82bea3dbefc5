# Reads and commits waited behind a resubmitted backlog

**Found by** an independent model tester of the clients. A volume with a limit of 80 IOPS had 2,032 random 8 KiB writes outstanding. After a
takeover, another connection's reads waited for 14 to 15 s, against 0.05 s before.

**Cause.** The new owner demands a [proof](abandoned-write-proof.md), so the frontend submits the whole backlog again. The scheduler classified
each write a second time. A write of up to 16 KiB then matched its own first submission, as if it rewrote a log's last block, and became a
flow of its own. Flows take turns at the limit, and sparse ones pass the congestion window.

**Fix.** A refusal returns the write's stream to the frontend, and the resubmitted write keeps it. The longest read or commit took 0.05 s in
three runs each over NBD and NVMe. The stream is not sent between nodes, and does not affect the order of overlapping writes.

**Rejected without a trial.** Putting every resubmitted write into the random stream would leave a commit behind its own connection's backlog.

**Cost.** A few bytes of memory per request. Speed was not measured.

**Tests.** `ShardRouterTest.ResubmittedCommitPassesTheResubmittedBacklogOfItsConnection`,
`WriteSequencerTest.RefusedConditionalWriteKeepsItsStream` and `tests/reproductions/clients/proven_backlog_starves_reads.py`.
