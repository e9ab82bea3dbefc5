# A resize after a restore exposed earlier writes in place of zeros

- **Found by** a model that read the restore code. A volume was grown and written after the catalog's last copy. The restore gave it the old
  size, and a resize then added a range that was not zero.
- **Cause.** The shard's block map has blocks beyond the size in the older catalog.
- **Fix.** The restore extends such a volume to the end of its last block. Discarding the blocks would destroy the data of a file system that had been grown.
- **Cost.** For each shard that is newer than the catalog, the restore reads the part of the block map at the end of each volume.
- **Test.** `test_a_resize_adds_zeros_after_a_restore_from_an_older_catalog`.

## An old size that is not a multiple of 4 KiB

- **Symptom.** If no later block was written, a resize still exposed up to 3,584 bytes.
- **Cause.** The scan began after the block that contains the old end, as the block map does not show which of its sectors were written.
- **Fix.** The restore reads that block, and extends the volume to its last nonzero sector. Rounding up without the read was rejected, because it
  would change the size of volumes that never grew.
- **Cost.** One ranged GET for each such volume.
- **Test.** The second and third cases of the same test fail without the fix. The fourth checks that data below the old end changes no size.

## A lost last block

- **Symptom.** A block that the bucket had lost extended nothing. If its objects were put back after a restore with `--accept-data-loss`, a resize
  exposed its sectors.
- **Fix.** The volume is extended to the end of a block that cannot be read. A restore from a manifest needs none of this, because its catalog has
  every size that its shards need.
- **Test.** `test_a_resize_adds_zeros_after_the_lost_last_block_is_put_back`.

## Lost pages of the block map

- **Symptom.** With `--newest-shards --accept-data-loss`, lost pages extended nothing. Once they were put back, a resize showed the volume's own earlier writes.
  One lost page also ended the scan of the shard's other volumes.
- **Fix.** In a restored array, a resize first asks the owner about the added range, and is refused if that has data or is unreadable. It needs no stored state.
- **Rejected.** The index of a run bounds a lost page only by the next volume's first key, so no size follows from it. A discard of the range destroys the
  data of a grown file system, and a delayed one could follow a later resize.
- **Cost.** In a restored array, a resize takes one or two requests to the owner, and fails after 10 s without one.
- **Test.** `DamagedBackupTest.RestoredVolumeCannotGrowOverItsEarlierWrites`.
