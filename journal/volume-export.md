# Exporting one volume

**Problem.** Getting one volume from a bucket needed a restore onto 16 nodes.

| Order of reads | Result |
|---|---|
| By offset, as a client reads | After random writes, neighbouring blocks are in different segments, so each block is one request. Not built. |
| Whole segments | Reads every volume of the shard. Not built. |
| **By address, in windows of 4 Mi blocks** | Chosen. The image is then written out of order, so it cannot be a pipe. |

A fixed limit on the gaps within a request would read a volume with half of its blocks overwritten twice over. The plan instead
takes the smallest gaps until they total a quarter of the data. The inspection of the restore point covers only the volume's shard.

On 4 CPUs of a busy machine, from the stand-in to tmpfs, encrypted, with 14 strips per segment, and two runs each:

| Data in a 300 GB volume | Bytes read per byte | Requests for blocks | Time | With 20 ms for each request |
|---|---|---|---|---|
| 1 MiB | 1.009 | 12 | 0.09, 0.11 s | 0.54, 0.56 s |
| 640 MiB, sequential | 1.010 | 780 | 0.85, 0.99 s | 1.28, 1.35 s |
| 111 MiB, from 256 MiB of random 4 KiB writes | 1.054 | 144 | 0.41, 0.41 s | 0.87, 0.93 s |

Of 12 exports from an array that overwrote the volume every 1.6 s, one lost its objects and succeeded on its second attempt.
No volume with over 16 GiB of data was measured. The tests also passed with a window of 100 blocks.

**Tests.** `tests/cluster/test_export.py`, `tests/unit/store/read_plan_test.cpp`.
