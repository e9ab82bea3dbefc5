# Preempt was refused if its unused type was 0

**Found by** an independent model tester. Older Linux pNFS servers send that and ignore the status, so their client stayed unfenced.

**Cause.** The type was checked before it was known whether the command uses it.

**Fix.** The type 0 is invalid only if the preemption takes the reservation.

**Test.** `NvmeAccessTest.PreemptionNeedsATypeOnlyToTakeTheReservation`. **Cost.** None.
