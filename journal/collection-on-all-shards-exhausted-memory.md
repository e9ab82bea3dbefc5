# Collection on all shards could exhaust a controller's memory

**Found by** an independent model tester, with the default strip size. Discards on 6 shards raised a controller from 765 to 2,770 MiB. With 32 shards
of 5 TB, that is 24 to 31 of the advised 32 GiB (computed).

**Cause.** Each shard limited only its own pass.

**Fix.** Each step reserves an upper bound of its memory in the controller's `CollectionBudget`. Reservations are granted in order, and the oldest always,
so no shard starves. A waiting step holds no pin and no pool space, and is planned when it starts.

**Rejected.** A fixed count of passes would also slow small shards, whose passes mostly wait for the bucket. A semaphore inside the job would start
it with an outdated plan.

**Cost.** At most 8 steps of large shards run together. At the measured 72,000 writes/s per pass, they sustain 576,000 (computed). A waiting step starts up to
one heartbeat late. Tier merges are not counted.

**Tests.** `Collection.PassWaitsForMemoryAndPrecedesLaterReservations`, `Collection.PassThatIsNoLongerDueFreesItsMemory`, `CollectionBudgetTest`.
