# A restore failed after six failures of one request

**Found by:** the simulator, after a change had moved its schedule, and earlier in unreleased work.

**Symptom:** With a fifth of the bucket's requests failing, `array restore` gave up.

**Cause:** A request had 6 attempts, and a large restore makes tens of thousands of requests.

**Fix:** A request has 12 attempts.

**Cost:** In an outage, a command fails after about 2 s in place of 0.5 s.

**Test:** `RetryTest.TheRequestsOfALargeRestoreAllSucceedWhenAFifthOfTheAttemptsFail`.

**Failed attempts:** None.
