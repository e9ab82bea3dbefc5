# Lost sectors were reported as healthy

Found by an independent model tester of administration.

**Symptom.** `status` was `healthy` and `array verify` exited with 0 while partly overwritten blocks gave EIO.

**Cause.** The loss was recorded only inside a valid chunk, and the lost segment was released.

**Fix.** The [older chunk stays live](failed-read-stored-as-loss.md), so the drives report its segment and the search of the map names
its volume. Sectors that an earlier release stored as lost are found by the same search, which now also runs for a shard that has runs
of an earlier format or a record of such sectors, and in `array verify --bucket-only`.

**Cost.** After an upgrade, each new owner reads a shard's map once, until the first collection pass. Not measured.

**Tests.** `IncompleteBlocks.KeepTheirVolumeNamedAsAUserOfTheLostSegments` and
`tests/reproductions/admin/lost_sectors_are_reported_healthy.py`.
