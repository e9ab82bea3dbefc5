# A takeover after bulk grants failed requests under an older grant

**Found by** an independent model tester, as a cost of [an earlier fix](forgotten-grant-revived-a-request.md).

**Symptom.** The follower missed 12,000 grants in a short pause, and the leader was killed. Writes to a host's older volume failed.

**Cause.** The stored catalog had cut that host's new grant to "all volumes", and the survivor had never seen the whole entry.

**Fix.** The leader stores every recent grant that the follower has not reported, as far as the catalog has free space.

**Cost.** Catalog commits are larger by those grants until the follower's next read. In a nearly full catalog the requests still
fail, which is the safe answer.

**Test.** `test_a_takeover_after_missed_bulk_grants_keeps_an_older_grant`.
