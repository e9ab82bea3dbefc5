# A second restore gave a new volume the namespace id and NGUID of another volume

**Found by** an independent model tester of restore.

**Symptom.** Restore A, create `orders`, restore A again, create `payroll`: both had namespace id 65538 and one NGUID. A host that reconnected
and compared the NGUID overwrote `payroll` with its write to `orders`. Shown with the test host, not with Linux.

**Cause.** `make_catalog` added a constant gap to the volume ids, and kept the host-visible id, so all restores of one point allocated the
same ids.

**Fix.** The ids start above those in every catalog, also of holds, that the buckets have with the same host-visible id. An offset that the new
array's random id selects covers earlier restores that the buckets lack. An NGUID with the id of the creating array would be exact, but needs a
new stored field for each volume.

**Limit.** If the buckets lack the earlier restore, and each restore creates N volumes, their ids overlap with a probability of about 2N in a million.

**Cost.** By calculation, the 2^26 volume ids last for about 280 successive restores, in place of 1,024.

**Test.** `restore/second_restore_reuses_namespace_guid.py`, `ArrayFormatTest.RestoresOfOneArrayAllocateDifferentVolumeIds`.

**Expected failure.** `ArrayFormatTest.ExpectedFailureRestoresWithCongruentArrayIdsAllocateDifferentNamespaceGuids` shows the limit, with two array
ids that select the same offset.

**Failed attempt.** Without a stored field, volumes with an id above the restore's gap got the current array's id in their NGUID. Such a volume's
NGUID then changed at the next restore, on real processes from `38f4ef81…` to `f87d34a7…`, although a restore must keep the identifiers.
The upgrade of a restored array would change them too. The catalog therefore has to store which array created each range of volume ids. That was not built,
because release 0.5.0 keeps format 3. Within that format, restores that cannot see each other choose among 2^26 ids, so some overlap.
