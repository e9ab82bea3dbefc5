# `volume delete` was refused for hours during a hold

- **Found by** the project's own documents, as the cost of [reading a hold's objects](hold-with-damaged-objects.md).
- **Cause.** Until a hold is active, a takeover or a repair can make a shard choose a later root, which would lack a dropped volume. So
  [deletions were refused](deletion-during-pending-hold.md).
- **Fix.** The deletion takes effect at once for hosts and names. The leader drops the data only when no earlier hold is pending, and
  [a restore of such a hold](plain-restore-used-revived-catalog.md) undoes the deletion. A later volume of the same name is restored as `NAME-ID`.
- **Cost.** The space is freed only then, which `status` reports. The volume is restored without its grants. Its catalog entry grows by 12 bytes, which can
  fail only if NBD generations have used up the catalog's reserve. The hold id is stored among those generations, so that the format is unchanged.
- **Tests.** `test_a_volume_can_be_deleted_while_a_hold_reads_its_objects`,
  `test_a_pending_hold_keeps_only_the_volumes_that_were_deleted_after_its_creation`, `pending_hold_loses_deleted_volume.py`.
- **Expected failure.** `ArrayFormatTest.ExpectedFailureVolumeIsDeletedFromAFullCatalogDuringAPendingHold`. No fix has been tried.
