# The test of a listing with several pages failed now and then

**Found by:** CI.

**Symptom:** `test_refill_follows_a_listing_of_several_pages` saw 2 LIST requests, and expected 3.

**Cause:** The test was wrong. It read the counter as soon as a strip was refilled. Live sets drive the refill, and the
listing runs beside it, so the refill can end first.

**Fix:** The test reads the counter once the array is `healthy`, which needs the whole listing. It requires at least one
finished listing, and 3 requests for each. A failed installation of MinIO now fails these tests, where it used to skip
them.

**Cost:** None.

**Test:** The test itself.

**Failed attempts:** None.
