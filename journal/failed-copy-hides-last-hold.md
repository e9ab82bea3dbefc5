# A later copy without a hold hid the last verified hold, and a restore returned older data

**Found by** an independent model tester of restore.

**Symptom.** A copy ran while no hold was active, and delivered the catalog's root copy but not that of a busy shard. `array restore` then
returned night 1 as "the newest restore point", although the hold of night 2 still verified.

**Cause.** `ArraySummary::find_recent_hold` dropped a hold that the newest catalog copy no longer listed, to exclude the holds of clones. It also
considered only one hold, even if that lacked the shard.

**Fix.** `select_recent_holds` compares the held roots of each shard. An unlisted hold counts as released if the catalog's copy has used its
id and has a later version than the hold's catalog. It is then used for the shards whose root copies are older than the hold.

**Cost.** If the copy of such a hold lacks strips, the restore refuses, and needs `--hold` with an earlier one.

**Test.** `restore/failed_copy_hides_last_hold.py`, `ArrayFormatTest.InspectionUsesTheLatestReleasedHoldThatHasTheShard`.
`ArrayFormatTest.InspectionIgnoresTheHoldOfADiscardedClone` guards the exclusion of clones.
