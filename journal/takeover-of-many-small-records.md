# A takeover of many small records exceeds 10 s

Found by an independent model tester of the core. Only partly fixed.

**Symptom.** After 9 million scattered discards during a bucket outage, a takeover stalled the shard's reads for 20 to 26 s.

**Cause.** One thread fetches and indexes every recovered header before the shard serves reads, and each discard searched a large
`std::map` four times. Nothing limits the number of unflushed records by that time.

**Change.** One search of a B-tree. The stall was then 12.1 s, in one run on 4 CPUs of a busy machine.

A limit on the record count would meet the bound, but would stop writes for the rest of an outage while the logs have room. It was
not added. Fetching and indexing on several threads was not tried.

**Test.** `tests/reproductions/history/takeover_of_many_small_records_exceeds_limit.py`, an expected failure.
