# Limited volumes' backlog blocked an unlimited volume

**Found by** an independent model tester of the client protocols. Eight limited volumes had one write of 32 MiB each, and a
write of 2 MiB to a ninth took 15 s.

**Cause.** The eight writes filled the worker's budget, and the reserve admits only smaller requests.

**Fix.** Volumes without a limit do not count up to 128 MiB of what limited volumes hold. Counting the requested size against
what is free was rejected: four backlogged volumes would starve every request of 32 MiB.

**Cost.** Up to 128 MiB more memory per worker, protocol and direction, only while limited volumes have a backlog.

**Tests.** `ConnectionPoolTest.BacklogOfLimitedVolumesBlocksNoRequestOfAnUnlimitedOne`, and
`tests/reproductions/clients/limited_volumes_block_other_volume.py`.
