# Discards filled the logs without a warning

**Found by** a model tester, as a lead: a flood of discards in a bucket outage stalled writes.

**Symptom.** On a local array, 119,000 discards filled the logs of 41 MiB in 4 s. That stall is the documented one, but
`seconds_until_stall` was null until it began.

**Cause.** The estimate needs a write rate, and a discard counted as 0 bytes.

**Fix.** It counts as its header, so the estimate uses the logs' measured growth.

**Cost.** None.

**Test.** `test_time_until_stall_counts_discards`.
