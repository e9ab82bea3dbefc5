# A read waited for one object that parity could replace

**Found by** an independent model tester of the core. With a drive group down, one unanswered GET stalled a read for 15 s, and an object
that always gave 500 stalled it until the drives returned.

**Cause.** The other objects were read only if the strip's own was absent, damaged or denied.

**Fix.** They are also read after any error, and after 1 s without a response. A thread does so for at most 16 reads at once, so that a
slow object store does not get 7 times the load.

**Cost.** Up to 96 more GETs in flight per thread.

**Tests.** `ObjectThatHangsOrFailsIsRebuiltFromTheOthers`, `tests/reproductions/store/one_failing_object_stalls_read.py`.
