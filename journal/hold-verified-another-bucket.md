# A hold verified its objects in another bucket

**Found by** an independent model tester of holds and restore.

**Symptom.** With 3 drives at a backup copy, a hold became active although their objects in the array's bucket were damaged.

**Cause.** A node may read an object of any bucket, and the new verification took that for the array's.

**Fix.** After each download, the node confirms its bucket as it does before it takes an object for absent. Otherwise the owner downloads the object.

**Cost.** Two more small GETs per held strip.

**Test.** `tests/reproductions/restore/hold_verifies_objects_of_other_bucket.py`.
