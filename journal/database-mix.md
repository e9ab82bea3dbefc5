# The database mix

## Problem

The reference benchmark sends 4 KiB writes alone. A database commits beside its own page reads, checkpoints and backups,
and fio showed commits of 2.4 to 5.8 ms in such mixes. fio cannot offer 125,000 requests/s in an open loop over 400 volumes.

## Traces

`benchmarks/record_database_traces.py` ran PostgreSQL 15 (pgbench, scale 30) and Debian 12's MariaDB (sysbench
`oltp_read_write`, 1.2 million rows), with log and data on two loop devices with ext4, on a busy VM. Each stage starts with
a cold cache. Sizes are percentages of the requests, by upper bound.

| Log writes, 10 s | Count | 2K | 4K | 8K | 16K | 32K | 64K | More | Start inside an earlier write |
|---|---|---|---|---|---|---|---|---|---|
| MariaDB, 1 client | 2,417 | 34 | 0 | 35 | 29 | 0 | 0 | 1 | 99% |
| MariaDB, 16 clients | 9,279 | 24 | 24 | 17 | 19 | 8 | 5 | 3 | 100% |
| PostgreSQL, 1 client | 4,913 | 0 | 0 | 5 | 22 | 73 | 0 | 0 | 99% |
| PostgreSQL, 16 clients | 10,528 | 0 | 0 | 16 | 19 | 30 | 25 | 9 | 100% |
| **The mix: their mean** | | 15 | 6 | 18 | 22 | 28 | 11 | | 99% |

| Stream | PostgreSQL | MariaDB | The mix |
|---|---|---|---|
| Page reads | 88 to 96% 8K, random | 16K, 82 to 89% random | 46% 8K, 52% 16K, 2% 32K |
| Checkpoint | 74% 8K, 19% 16K, 6% 32K; median depth 6, at most 25 | 97% 16K, 3% up to 512K; median depth 21 to 32, at most 128 | Their mean, with the largest extended to 1 MiB; depth 32 |
| Backup | 40% up to 16K, 41% over 256K; depth up to 6 | 32% up to 16K, 61% over 256K; median depth 6 | Their mean; depth 6 |

Two guesses were wrong. A commit is almost never a pure append: it rewrites the partial last block, so a detector of
sequential streams that compares an offset with the previous end misses 99% of them. And commits are large: the mean is
16 KiB, so 50,000/s are over 800 MB/s. PostgreSQL's traces follow a checkpoint, when most commits carry full-page images, so they
are its worst period. Job counts, checkpoint coverage and the log's share are choices, not measurements.

## The load generator

| Option | Verdict |
|---|---|
| One thread sends all streams of its volumes | Not built. Generating and sending 1 MiB takes hundreds of microseconds, which would count against the commits of 80 other volumes. |
| Separate processes for checkpoints and backups | Not built. Page reads could not verify what a checkpoint wrote. |
| **Bulk threads that share each volume's verifier (chosen)** | The send delay of commits and page reads has a p99 of 60 to 165 us. |

- The verifier keeps a version per sector. Its lock covers only those, not generating or comparing data.
- For a shared connection, the job's thread takes over the volume's arrivals and the usual thread skips them. Poisson arrivals
  have no memory, so this needs no queue between the threads. Those commits do include the job's work in the client.
- Each bulk thread is a host of its own. Two associations of one host that write alternately to a volume look like repeated
  failovers, and each would wait for a [proof](abandoned-write-proof.md).
- The loop is open, so a commit can overlap its unanswered predecessor, which a database would not do. Either order is accepted.

## Commit a5c42ec

`benchmarks/run.py 'database*:7' --server-binary PATH`: one run of 7 s each on one `saltmarsh` array, with 50,000 commits/s and
75,000 page reads/s offered and achieved, and no trend in unflushed bytes. Latencies are p99 in ms. The median commit took 0.64 to 0.80 ms.

| | Commits to 16K | Over 16K | In checkpoint | In backup | Page reads | Bulk MB/s | One backup | CPUs stolen |
|---|---|---|---|---|---|---|---|---|
| NBD | 50 | 50 | 119 | 7.4 | 35 | 525 | 72 | 0.09 |
| NBD, shared connection | 37 | 36 | 78 | 4.3 | 6.3 | 483 | 65 | 0.24 |
| NVMe/TCP | 42 | 43 | 68 | 5.7 | 18 | 467 | 72 | 0.36 |
| NVMe/TCP, shared queue | 87 | 89 | 81 | 122 | 81 | 356 | 47 | 0.12 |
