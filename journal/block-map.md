# Block map and manifest

A production shard has 900 million blocks and 100,000 segments. It must open in under 200 ms, and a flush cannot rewrite
the list of segments.

## The manifest is the list of runs

A separate manifest would be a snapshot with a chain of changes, with its own compaction and its own segments to keep
alive. Instead, each run carries the table of the segments that it refers to, and each segment is in exactly one table.
The root lists the runs. Merging runs then merges the manifest, and any merge releases the segments that it finds dead.

Relocation nearly broke this: victims are in the base run's table, but are freed by the run above it. The base's footer
is therefore written after relocation, with the victims marked as released, and both runs are installed in one step.

Assigning new locations during the merge would avoid the second run. It was rejected on paper: each output segment would
draw on all victims, which at production size is one read request per block.

## Pages

Bit-packed columns are searched in place, and take about 6 bytes per entry; fixed-width entries would take 23. Tombstones
are kept in the partitions, disjoint from the blocks, because a Bloom filter cannot answer for a range.

Small runs stay in memory, and any thread may read them, so their merges read nothing from the drives. The cache for
larger runs is an array of slots in each run, with FIFO eviction: a hit needs no hashing and writes no memory.

| Tried | Result |
|---|---|
| Branch-free binary searches, 14 runs | 739 ns per cached look-up, against 708 ns without. Dropped. A first reading of 3,569 ns was elapsed time on an overloaded machine. |
| Prefetching the next payload at flush, after a profile showed the compressibility sample stalling on cold memory | 990 to 1,180 ns per block, from 1,220 to 1,650 ns, in three alternating runs. Kept. |
| Skipping LZ4 by a 128-byte sample, and savings below 12.5% | Ratios of 5.42, 1.64 and 2.28 on PostgreSQL files, against 5.43, 1.65 and 2.30 when every block is compressed. Kept. |
