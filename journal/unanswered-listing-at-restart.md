# One unanswered listing kept a restarted array offline

- **Found by** an independent model tester of the core.
- **Symptom.** After a power cut, all volumes were offline for 19 s although the bucket worked.
- **Cause.** The verdict on the log devices awaited one listing of the root copies, until `object_store.request_timeout`.
- **Fix.** It sends another listing every 2 s, and takes the first answer.
- **Cost.** One more listing every 2 s while the verdict waits.
- **Tests.** `OldLogTest.VerdictDoesNotWaitForAnUnansweredListing`, `one_hung_listing_stalls_restart.py`.
