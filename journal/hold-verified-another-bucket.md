# A hold verified its objects in another bucket

**Found by** an independent model tester of holds and restore.

**Symptom.** With 3 drives at a backup copy, a hold became active although their objects in the array's bucket were damaged.

**Cause.** A node may read an object of any bucket, and the new verification took that for the array's.

**Fix.** After each download, the node confirms its bucket as it does before it takes an object for absent. Otherwise the owner downloads the object.

**Cost.** Two more small GETs per held strip.

**Test.** `tests/reproductions/restore/hold_verifies_objects_of_other_bucket.py`.

The same tester found two more faults of that verification:

| Symptom | Fix | Cost | Test |
|---|---|---|---|
| A damaged object of a drive that was down kept the hold pending. | The owner rebuilds it from parity. An absent or truncated one still waits for its drive. | None | `test_a_hold_repairs_the_damaged_objects_of_a_drive_that_is_down` |
| By reading: an object could vanish between its download and the end of the others. | The owner lists the objects again. | One listing per shard and hold | `test_a_hold_waits_for_an_object_that_vanishes_after_its_download` |
