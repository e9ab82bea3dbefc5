# A hold was confirmed with truncated objects

**Found by** a model reviewer, by reading the code. The hold became active, and could not be restored.

**Cause.** The owner compared only the names in a listing with its manifest.

**Fix.** It compares the sizes too, when it takes a hold and in each audit.

**Cost.** 8 bytes of memory per held segment.

**Test.** `test_a_hold_waits_for_the_repair_of_damaged_objects`.

## Wrong bytes of the right size

Such an object has the same listing as an intact one, so a hold with 3 of them in a segment still became active.

**Fix.** Before it uploads a held root, the owner has every object of that root downloaded and its checksum verified. The new request
`VerifyObject` lets each drive do that for its own objects. `VerifyStrips` would not do, as it skips the strips that collection drops meanwhile.
A drive remembers its results for the hold, so a new owner repeats no download. A drive that is refilling leaves the download to the owner.

**Cost.** Each hold reads the whole array from the bucket: 168 TB for 120 TB of data, which takes 1.4 to 3.9 hours at the refill rates (computed).
`volume delete` is refused meanwhile. The default `--timeout` of `array hold` rose from 10 minutes to 24 hours. Damage after the read is found
only by `array verify --bucket-only --hold`.

**Test.** The `zero_object` case of the same test, and `test_a_takeover_repeats_no_download_for_a_pending_hold`.

**Follow-up.** [`volume delete` now works during the read](deletion-refused-during-a-hold.md).
