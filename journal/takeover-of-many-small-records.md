# A takeover of many small records exceeded 10 s

**Found by** an independent model tester of the core.

**Symptom.** After 9 million scattered discards during a bucket outage, a takeover stalled the shard's reads for 20 to 26 s.

**Cause.** One thread indexes every recovered header before the shard serves reads. Each discard searched a tree of hundreds of thousands
of ranges, and missed the CPU's cache on the way.

**Fix.** A recovered memtable collects its discards, sorts them, and appends them to its tree. Only those that overlap are inserted in record order.

| Version | Read stall, one run each |
|---|---|
| One search of a B-tree per discard, in place of four of a `std::map` | 12.1 s on 4 CPUs of a busy machine; 8.8 s on 8 idle CPUs |
| Sorted first | 2.9 s on 4 CPUs |

**Cost.** 24 bytes per discard of the memtable that is being indexed. The stall still grows with the number of records, by 0.27 us each.

**Reverted attempt.** Commit d94ca95 stopped a shard's writes at 3 million unflushed records. An independent model tester showed that it
halted writes in a plain bucket outage, with the logs 35% full.

**Tests.** `tests/reproductions/history/takeover_of_many_small_records_exceeds_limit.py`, which without the sort fails only on a busy
machine, and `MemtableTest.RecoveredHeadersGiveTheSameIndexAsTheirRecords`.
