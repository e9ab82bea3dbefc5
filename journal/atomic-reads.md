# Reads that see whole writes

## Problem

Identify advertises atomic writes of 64 KiB with no boundary. A write of that size is one record, but the router split
reads at multiples of 128 KiB, and each piece was its own snapshot. A 1 MiB read could return half of an 8 KiB write.

Both history checkers had an explicit exemption for reads over 64 KiB, and the simulator sent no request over 96 KiB.
The tests had been fitted to the implementation and not to the promise.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Advertise a boundary (NABSN) of 128 KiB | Withdraws a documented promise, and NBD cannot express it. |
| One piece per read | A 32 MiB read would hold its worker for all of its look-ups and copies, and escape the read window. |
| Overlap the pieces and compare the data | One sector is not enough, because a write can leave that sector unchanged. 64 KiB is correct, and reads 50% more. |
| Pin a snapshot at the owner | The active memtable is overwritten in place. It needs state per read that a takeover or a lost peer must release. |
| Hold crossing writes while a read is open | A slow read would delay writes. |
| Retry the two pieces separately | Never ends under a stream of writes across that boundary. |
| Versions per boundary, and one larger piece on a conflict | Chosen. |

The owner records the sequence of the last record of up to 64 KiB that crossed each boundary. Aligned 4 KiB writes never
cross one, so they pay one comparison. Sequences of committed records are the same in every epoch, so pieces from two
owners can be compared; a new owner reports its last recovered sequence for every boundary.

Two details came from thinking about worst cases:

- Merging only the two pieces in conflict is quadratic. After a sequential, unaligned writer has passed over the range, each
  new piece conflicts with its next neighbour. Doubling the range bounds the rounds by log2(N) + 2.
- A fixed hash table would give false conflicts in proportion to the shard's rate of crossing writes, and a repeated piece
  is read long after its neighbours. The table is exact for the last 8,192 to 16,384 boundaries, and conservative beyond.

The remaining cost: a read under writes across all of its boundaries ends as one piece of up to 32 MiB.

## Tests

`test_atomic_writes.py` failed in 6 of 8 cases on `a5c42ec`, within seconds. The two that passed were 1 MiB reads on the
owner, whose pieces mostly start in one iteration.

With the rule removed, the simulator's ordinary workload fails only 2 of 200 seeds, although its hot range lies on a
boundary. The mutation test therefore uses a workload with reads of up to 2 MiB, which failed 27 of 100 seeds. With the
usual random link latencies, 5 of 600 seeds of that workload missed a progress deadline (2 also without the rule): the links
could not carry the reads within the clients' timeout, so the clients kept resending. It now uses links of up to 200 us.
