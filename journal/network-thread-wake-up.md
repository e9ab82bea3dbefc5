# A network thread missed its wake-up

**Found by:** a read benchmark of unreleased work.

**Symptom:** Reads of one volume at queue depth 64 stalled for 201 ms, the network thread's longest sleep, in 5 of 24
seconds.

**Cause:** The thread waits for a completion, but the worker consumes completions, and could take that of the wake
signal before the kernel looked for it.

**Fix:** The worker consumes none until the thread is awake.

**Cost:** Not measured by itself.

**Test:** `RingWakeTest.OwnerLeavesTheWakeCompletionUntilTheSubmitterIsAwake`.

**Failed attempts:** None.
