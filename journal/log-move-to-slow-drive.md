# One slow new drive made log moves fail for ever

**Found by:** an independent model tester of upgrades and maintenance.

**Symptom:** After an expansion with a drive of 200 ms per write, each move stalled a shard for 250 ms and failed, every
5 s.

**Cause:** All 7 drives had to store the root within a quarter of `array.failure_timeout`.

**Fix:** The timeout doubles each time that it expires, up to 2 failure timeouts.

**Cost:** Each move waits once for the slow drive.

**Test:** `tests/reproductions/upgrade/slow_new_drive_stalls_writes_repeatedly.py`.

**Failed attempts:** None.
