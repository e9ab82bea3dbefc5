# Small flushes under a rate limit

**Found by** `test_throttling_moves_no_shard_and_is_no_loss_of_access[rate]`, once segments had 14 strips. At 60 requests/s, 25 MB were
still unflushed 60 s after the load had ended.

**Cause.** Each shard kept starting a flush every 200 ms, up to 20 at once, and more whenever a stall let it store them locally. Each
costs 14 uploads, however small. About 35 uploads/s were useful: probes took 13, and duplicates of late strips up to 9.

| Change | Duration of the test, which has 14 s of load (one run each, busy machine) |
|---|---|
| None | Timeout |
| No flush by age while 4 are running | 64 s. A stall still makes a local segment every 200 ms. |
| A minimum age of 3 s while the bucket lacks 4 flushes, for `store.flush_age` only | Timeout |
| The same for the log's requests too | 72 s |
| The same for discards too, which this load has (**chosen**) | 45 s |

**Wrong guess.** Abandoned markers: there were none.

**Cost.** Behind 4 flushes that are not durable, a discard or a request of the log waits up to 3 s for its flush to start. They commit in
order, so it would have waited for those anyway. A marker and a full memtable never wait. The benchmarks were not rerun.

**Not done.** The probes and the duplicates do not yield to a rate limit.
