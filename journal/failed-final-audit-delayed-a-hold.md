# One failed final audit delayed a hold by minutes

- **Found by** an independent model tester of holds, as a lead, and confirmed in the simulator.
- **Symptom.** After one failed request of the [final audit](hold-activated-without-lost-strips.md), a hold stayed pending for a tenth of the audit
  interval: 3 s for a small shard and, by calculation, 8 minutes for one of 5 TB.
- **Cause.** The owner requested the final audit once, so only the periodic schedule retried it.
- **Fix.** The owner repeats the request until the hold is active, at intervals that double from 1 s to 30 s.
- **Cost.** More listings of each shard's strips if the activation takes over 1 s. They are continuous while a listing takes longer than the interval.
- **Test.** `HoldTest.FailedFinalAuditIsRepeatedBeforeThePeriodicRetry`, which fails without the fix.
