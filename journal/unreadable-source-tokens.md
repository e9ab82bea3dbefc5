# An outage turned off the warning about a running source

**Found by** an independent model tester of restore. After 15 s without the bucket, the warning never came.

**Cause.** A failed read of the tokens counted as a removed source, which was probed once an hour. A restore took it for
a stopped source.

**Fix.** A failed read changes no verdict: the monitor keeps its last one and goes on, and a restore fails unless it is
a drill from a hold.

**Cost.** Each controller reads 2 tokens per ancestor and bucket every 5 s, also after the source is deleted.

**Test.** `tests/reproductions/restore/running_source_warning_lost_after_outage.py`.
