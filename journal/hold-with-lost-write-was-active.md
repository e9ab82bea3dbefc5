# A hold of an array with a lost write was `active`, but a restore refused it

**Found by** an independent model tester of the operator's tools.

**Symptom.** After `force-takeover` had marked a write as lost, `array hold` exited with 0 and claimed every acknowledged write.
`verify --bucket-only --hold` reported missing data.

**Cause.** `ShardHolds::check_strips` made a hold partial only for lost segments and maps. Lost sectors are entries of an intact map.

**Fix.** The owner searches the held root's block map for lost sectors, with the functions that a restore uses.

**Cost.** A hold reads the footers once more, and the whole map if a footer lists a lost sector or predates format 3.

**Test.** `LostRecordTest.HoldIsPartialUntilTheLostSectorsAreOverwritten`.
