# A controller yielded as slow after its fault had ended

- **Found by** a model reviewer of the tests: the simulator's `stability` check waited 2 s after the last fault, which hid it.
- **Symptom.** Over 0.5 s after a network delay had ended, the controller reset its clients.
- **Cause.** If the peer is late now and then, the comparison takes 1.2 s, and it uses a mean over 2 s.
- **Fix.** That comparison ends in a yield only if one of the last two heartbeat intervals was late. The check's extra wait is gone.
- **Cost.** With an intermittent fault, the yield waits for the next late interval.
- **Test.** `SlowLinkTest.ControllerDoesNotYieldAfterItsFaultHasEnded`.
