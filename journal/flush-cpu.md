# The CPU cost of the write buffer and of flush

Flush was bound by memory latency: a payload had left the caches when it was packed, and a segment had left them again when
its parity was computed. Profiles are of the reference benchmark on a busy host, so costs differ between runs by a third.

| Change | Measurement |
|---|---|
| Parity and checksums during packing, 16 KiB of each strip at a time | Microbenchmark, per block: 2.9 to 1.7 us. On the array the parity function went from 2.1 us per write to between 0.24 and 0.41. |
| Prefetching only the 16 cache lines of the compressibility sample, not all 64 | Microbenchmark: 1.7 to 1.5 us. |
| Views of whole blocks instead of reference-counted slices | 0.74 to 0.34 us per write. Each atomic update had serialized the cache misses around it. |
| Payloads copied into slabs, with non-temporal stores | The copy and the insertion cost 0.6 us per write on the worker. They replace about 1.4 us in the allocator, which missed the cache on each object that a background thread had freed. The net gain was not measured by itself. |

| Tried and dropped | Result |
|---|---|
| Encoding in a staging area, then streaming the strips out | 1.47 us per block against 1.50. |
| `rep movsb` or AVX-512 for the slab copy | 650 to 800 cycles per block in every variant. Non-temporal stores were kept because they evict nothing. |
| Prefetching a memtable's records before the look-ups in key order | 0.28 us per write against 0.32, within the noise. |

## Steps on a worker

Two workers were sampled every 25 us for 4 s at 250,000 writes/s, and consecutive samples in the same component were
counted. Of 198,000 samples, no series in the write buffer, flusher, manifest, compactor, deleter or allocator was longer
than 3, and 17 series had that length. Memtables and retired runs are destroyed on background threads.

Not covered by that load: a block status query scans each memtable's whole index in one step, and a read probes every
memtable of its shard, of which a backlog can have 100.
