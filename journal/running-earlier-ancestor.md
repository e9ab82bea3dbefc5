# No warning for an earlier array of a restore chain

**Found by** an independent model tester of restore. After two restores, the first array ran unnoticed with the same
NVMe identifiers.

**Cause.** Only the direct source was watched.

**Fix.** The catalog lists every ancestor with those identifiers, and each is watched. A catalog of format 2 knows the
first and the last.

**Cost.** 8 bytes per ancestor, and the reads of its tokens.

**Test.** `tests/reproductions/restore/no_warning_for_earlier_source.py`.
