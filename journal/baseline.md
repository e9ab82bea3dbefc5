# The baseline

Later versions are measured against the tag `baseline`, commit `9fcba51a0abee3383e6c03a41ab135d4a007b009`. It is the first
version that ran the whole reference workload: 400 volumes, flush, upload and garbage collection, with
`drive.data_capacity` at its reference value of 1.5 GiB.

Three runs on a fresh 32-core AMD EPYC VM that ran nothing else. Each run is one array and four consecutive phases, of
25, 8, 10 and 6 s. Every run read back and verified 8 GiB.

| Offered, writes/s | Achieved | p50, us | p99 |
|---|---|---|---|
| 100,000 | 48,909; 99,959; 99,939 | 3.4 s; 499; 511 | 32 s; 10.2 ms; 30.8 ms |
| 150,000 | 43,427; 149,885; 149,984 | 2.7 s; 587; 603 | 12 s; 2.0 ms; 1.8 ms |
| 250,000 | 234,160; 241,311; 249,981 | 2,543; 1,367; 2,175 | 3.1 s; 1.3 s; 0.87 s |
| 350,000 | 238,124; 212,612; 254,059 | 0.72 s; 0.71 s; 0.54 s | 4.7 s; 4.1 s; 4.3 s |

The first run was the first use of the VM's memory. The first phase of every run is worse than the second because the
bucket and the local disks were still growing ([preallocation](preallocation.md)). Write amplification was 1.5 to 1.9
outside that first run's two stalled phases, and about 1% of writes were absorbed as overwrites.
