# `verify --bucket-only` reported a loss on a busy array

**Found by** an independent model tester of restore. It named a volume of an intact array.

**Cause.** Collection deleted segments during each inspection, and the sixth outdated result was returned as a loss.

**Fix.** An absent strip or footer counts only if a root that was read afterwards still needs it. Footers are read
before the listing, and in parallel.

**Cost.** Segments written during the check are not checked. After 20 replaced maps in a row, it asks for a hold.

**Test.** `tests/reproductions/restore/bucket_verify_reports_false_loss.py`.
