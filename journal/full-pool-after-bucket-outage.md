# A full array stayed full after a bucket outage

Found by an independent model tester of the storage engine.

**Symptom.** After an outage of 30 s, deleting a volume ended ENOSPC only after 82 s.

**Cause.** A pass for discards waited for three times the previous pass's duration, which included the outage.

**Fix.** In a full pool, a pass for discards does not wait.

**Cost.** None measured.

**Tests.** `Collection.DiscardEndsAFullPoolAfterAPassThatAnOutageDelayed` and
`tests/reproductions/store/full_array_stays_full_after_bucket_outage.py`.
