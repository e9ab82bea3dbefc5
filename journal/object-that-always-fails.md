# An object whose GET always failed blocked a refill

**Found by:** an independent model tester of the storage engine.

**Symptom:** The bucket answered 500 for one object. Scrub never repaired it, and its drive's refill never ended.

**Cause:** Only an absent object or a wrong checksum led to a repair.

**Fix:** After 4 failures, if the bucket answers a listing, the drive uploads the object again from its local copy or
from parity. It records neither an absence nor a loss.

**Cost:** A bucket with many random errors gets a few needless uploads.

**Test:** `tests/reproductions/store/unreadable_object_blocks_refill.py`.

**Failed attempts:** Reading a sibling and then the object again, in place of the listing, sent GET requests outside the
backoff, which `RetryTest` detected.
