# After a change of worker, an NBD connection waited for its slowest request

**Found by** an independent model tester of the client protocols. Behind a limited 24 MiB write, a 4 KiB read took 24 s.

**Cause.** A connection follows its shard once its started requests are answered, and read no input until then.

**Fix.** After 1.5 s it continues on its old worker. It moves when it is next idle, and otherwise tries again after 30 s.

**Cost.** Until then, each request crosses between threads. A model tester noted that a second move could then reorder overlapping
writes, so these wait for each other (`AfterAPostponedChangeOfWorkerOverlappingWritesAreSubmittedInTurn`).

**Test.** `NbdTransmissionTest.ASlowRequestPostponesTheChangeOfWorkerAndHoldsNoLaterRequest`.
