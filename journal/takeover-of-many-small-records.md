# A takeover of many small records exceeds 10 s

Found by an independent model tester of the core. Only partly fixed.

**Symptom.** After 9 million scattered discards during a bucket outage, a takeover stalled the shard's reads for 20 to 26 s.

**Cause.** One thread fetches and indexes every recovered header before the shard serves reads, and each discard searched a large
`std::map` four times. Nothing limits the number of unflushed records by that time.

**Change.** One search of a B-tree. The stall was then 12.1 s, in one run on 4 CPUs of a busy machine.

**Reverted attempt.** Commit d94ca95 stopped a shard's writes at 3 million unflushed records, which also bounded the drives' fragment
indexes. The stall was then 2.4 s, in one run. An independent model tester showed that it halted writes in a plain bucket outage, with the logs
35% full. That takes one fault, and the read stall takes two. Indexing on several threads, or serving reads before the index is complete, was not tried.

**Cost.** The change that remains has no known cost.

**Test.** `tests/reproductions/history/takeover_of_many_small_records_exceeds_limit.py`, an expected failure.
