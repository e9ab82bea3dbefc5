# A pending hold waited for ever

**Found by** the project's own list of known issues.

## The bucket lost a held root

**Cause.** A shard that has recorded a hold never takes it again, and the leader activates no hold that a shard reports as damaged. Nothing repairs a held
root, or a held segment that is no longer live.

**Fix.** The leader gives such a hold a new id, with the same name and time, so every shard takes it again. A repetition by the one shard was rejected,
because it would race with the activation.

**Cost.** The objects are read again, also for later pending holds. The root copies under the old id stay until the next release.

**Test.** `test_a_pending_hold_is_taken_again_if_the_bucket_loses_its_roots`.

## An object of a drive that is down was absent or truncated

**Cause.** The owner only reported such a segment to its drives. It rebuilt an object only if the size was right and the checksum wrong.

**Fix.** It also verifies the segments that the listing shows as incomplete, and rebuilds the absent objects of a disconnected drive.

**Cost.** Each attempt downloads the objects of up to about 64 segments that it cannot repair.

**Test.** `test_a_hold_repairs_the_damaged_objects_of_a_drive_that_is_down`.
