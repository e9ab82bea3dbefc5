# Strips in a drive's memory did not repair the bucket

**Found by** an independent model tester of holds and restore.

**Symptom.** With overfull local disks, the bucket lost its strips. `status` called readable data unreadable, and the advised rolling restart destroyed it.

**Cause.** A repair used only the local disk, and not the strips [that did not fit on it](full-disks-stopped-reads.md).

**Fix.** The drive uploads such a strip from its memory.

**Cost.** None.

**Test.** `CapacityOverflow.StripsInMemoryRepairTheBucket`.
