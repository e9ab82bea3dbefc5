# The time that a takeover takes

`benchmarks/failures.py controller-killed`: SIGKILL with 9.0 GB unflushed in 16 shards, at 250,000 offered writes/s that
all go to those shards. One run.

| Step | Time |
|---|---|
| Detection | 0.81 s |
| Catalog: fence, root | 0.7 ms, 0.6 ms |
| Each data shard, in parallel (125,000 to 145,000 records): fence | 5 to 16 ms |
| Repair of the tail | 0 in 10 shards; 3 to 10 ms in 6 |
| Root | 0.7 to 11 ms |
| All 16 shards serving | 18 ms after the catalog |
| Every payload replayed | 6.9 s after the kill |

Detection is slow for a killed process, although a reset starts takeover at once. We believe that the kernel closes the
sockets only after it has freed the process's memory, but did not confirm it. Replay is bound by the CPU of the four
workers that inherit the shards, which also serve the load.

## A 2.4 s stall after an 18 ms takeover

The longest stall of a volume was 2,420 ms. Our first guess was that replay made each loop iteration long and that
reconnecting took many of them, but ten iterations of 16 ms explain a tenth of it. The cause was the abandoned-write
rule. A client that fails over resends its whole backlog, here 131,072 writes, and each is refused until the association
has proved that it is alive. Refusals were delivered one iteration later, so each iteration refused one router window,
and the first proven write waited behind all of them. Delivering refusals within the iteration gave 1,241 ms in the next
run.

The figures for all variants are in [performance](../docs/performance.md).
