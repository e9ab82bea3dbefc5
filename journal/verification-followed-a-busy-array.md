# `verify --bucket-only` read a busy array up to 20 times

**Found by** a CI run: `bucket_verify_reports_false_loss.py` did not end within 400 s.

**Cause.** Since the fix of unchecked-segments-of-a-later-root.md, each later root starts a pass over its new segments. A busy
array replaces them during the pass, so the passes do not get shorter.

**Fix.** When data is read, a third or later pass starts only if it has at most half the segments of the one before it.
Otherwise the command refuses and advises `--hold`. That bounds the reads at three times the shard's size. The script
takes about 90 s; it took 54 s when later segments were not checked.

**Cost.** An array that is overwritten that fast needs `--hold`.

**Test.** `test_bucket_verification_refuses_roots_that_add_segments_faster_than_it_reads`, and that script.
