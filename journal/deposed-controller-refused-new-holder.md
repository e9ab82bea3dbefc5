# A deposed controller gave the new holder Reservation Conflict

**Found by** an independent model tester. A host preempted the holder through the survivor of a partition, and its next write on the other path was refused.

**Cause.** The view gate held only successful replies. Refusals left at once, by the deposed controller's old catalog.

**Fix.** The gate holds every reply but a cancellation, which says nothing about the volume.

**Test.** `CatalogEnforcementTest.IsolatedControllerSendsNoReservationConflict`.

**Cost.** An error waits for a round trip to drive group 0, and stalls with every other reply while 4 of those drives are down.
