# A hold again became active with corrupt objects

**Found by** a review of the journal against the promises of 0.5.

**Symptom.** Objects with the right size and wrong bytes entered an active hold. Once collection had dropped their segments, nothing repaired them.

**Cause.** [0.6 only listed a hold's objects](hold-without-downloads.md), to make it fast.

**Fix.** The drives [download and verify](hold-with-damaged-objects.md) every object again. A drive of 0.6 does not know `VerifyObject`, so the owner downloads
and repairs the objects itself until the array has feature version 2.

**Cost.** A hold takes about as long as a refill: 1.4 to 3.9 hours at 120 TB (computed), instead of seconds. Writes and reads execute no further code.

**Rejected.** Comparing the ETags of the listing: they are no checksum of the contents with some servers and kinds of encryption, and the array does not store them.

**Tests.** `test_an_active_hold_has_no_corrupt_object`, and the `zero_object` cases in `test_holds.py`.
