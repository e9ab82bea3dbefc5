# One wrong response to a GET made a restore report intact data as missing

**Found by** the simulator (seed 96741 of 0.4.0). The other reads were found by the test below.

**Symptom.** `array restore` refused a shard's volumes as missing, and `--accept-data-loss` would have lost them. One wrong response could
also hide a hold, drop a run of the block map whose segment lacked 2 strips, or make `verify --bucket-only` count an intact strip as missing.

**Cause.** The reads of root copies, of the block map and of whole strips took one corrupt or truncated response for the stored object.
`find_holds` also believed one `NoSuchKey` for a key that it had just listed.

**Fix.** These reads use `retry_damaged_read`, and `find_holds` lists again after `NoSuchKey`. The controllers read root copies through the
same function.

**Cost.** A damaged object is read 3 times. Each hold takes one more listing.

**Test.** `ArrayFormatTest.NoSingleFaultyGetChangesTheResultOfAnInspection` injects each of three faults into each GET in turn.
