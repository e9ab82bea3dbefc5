# An unfinished NVMe command crashed a controller that stood by

**Found by** a model [review of fatal checks](review-of-fatal-checks.md), and by an independent model tester on real processes.

**Cause.** A connection with a waiting Connect outlives a reset, to send its completion. An earlier command that awaited its data
still held a reservation. The reset cleared the worker's charges, and the close then removed one that was gone.

**Fix.** The reset clears the charges of the remaining connections too. It also keeps the set of limited volumes.

**Cost.** None.

**Test.** `NvmeIoTest.ResetReleasesTheMemoryOfACommandThatPrecedesAWaitingConnect`.
