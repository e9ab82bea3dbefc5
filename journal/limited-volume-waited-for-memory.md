# Limited volumes' backlog blocked an idle volume that had any limit

**Found by** an independent model tester of the client protocols. One 2 MiB write to a volume with `--iops 100000` took 15 s.

**Cause.** Only volumes without a limit could ignore [the memory that limited ones hold](limited-backlog-and-memory-budget.md).

**Fix.** So can a volume whose limit passes its outstanding requests within a second.

**Cost.** None known. The memory bound is unchanged.

**Test.** The last part of `ConnectionPoolTest.BacklogOfLimitedVolumesBlocksNoRequestOfAnUnlimitedOne`.
