# A resize after a restore exposed earlier writes in place of zeros

- **Found by** a model that read the restore code. A volume was grown and written after the catalog's last copy. The restore gave it the old
  size, and a resize then added a range that was not zero.
- **Cause.** The shard's block map has blocks beyond the size in the older catalog.
- **Fix.** The restore extends such a volume to the end of its last block. Discarding the blocks would destroy the data of a file system that had been grown.
- **Cost.** For each shard that is newer than the catalog, the restore reads the part of the block map at the end of each volume.
- **Still open.** If the old size is not a multiple of 4 KiB, and no later block was written, a resize exposes up to 3,584 bytes in the last block. The
  block map does not show which of its sectors were written. No fix has been tried.
- **Test.** `test_a_resize_adds_zeros_after_a_restore_from_an_older_catalog`. Its second case is an expected failure.
