# A restore refused an ordinary backup as ambiguous after a power cut

- **Found by** an independent model tester of restore. A regression of [the fix for a clone's holds](restore-used-hold-of-discarded-clone.md).
- **Symptom.** `array restore` without `--hold` failed if a backup's shard root copies preceded a power cut, its last hold followed it, and the
  catalog's copy was absent or followed a second power cut.
- **Cause.** `has_consistent_time` required a later version and time than the catalog's copy. Without that copy, the last hold was compared
  with itself.
- **Fix.** Version and time must only agree. A hold that does not follow the catalog's copy is still refused if a root copy that it would replace
  has a later restore point, or the drive processes of the catalog's copy.
- **Cost.** Two runs leave a backup without a catalog copy whose hold has higher versions, later times and other drive processes than its
  root copies. (1) Flush, root copies, power cut, hold. (2) Flush, a clone restarts more often and creates a hold, the array restarts and
  uploads root copies without a flush. A data shard's root has no other time than its restore point. Both use the hold with a warning, which
  is wrong in (2).
- **Tests.** `restore/backup_without_catalog_copy_is_ambiguous.py` with `--later-catalog`.
  `DiscardedCloneTest.InspectionWithoutTheCatalogsCopyRefusesAHoldThatPrecedesAFlush` ends with (2) as an expected failure.
- **Failed attempts.** None.
