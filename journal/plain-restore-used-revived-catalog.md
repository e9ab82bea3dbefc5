# A restore without `--hold` gave a live volume's name to a deleted volume

- **Found by** an independent model tester of restore. A volume was deleted and created again while a hold was pending, and the backup lacked
  the catalog's last root copy. After a restore without `--hold`, the name was absent or had the deleted volume's data.
- **Cause.** The leader [undid such deletions](deletion-refused-during-a-hold.md) in the catalog that it uploaded for the hold. A restore without
  `--hold` took that for the catalog of its version, and combined it with later roots of the shards.
- **Fix.** The leader uploads the catalog unchanged. A restore or verification with `--hold` undoes the deletions.
- **Related.** A group that was deleted and created again during a pending hold could get another shard, and so had two in the restore. It now keeps its shard.
- **Cost.** None.
- **Tests.** `test_a_restore_without_hold_keeps_the_deletions_in_a_held_catalog`,
  `test_a_group_keeps_its_shard_while_a_pending_hold_has_its_deleted_volumes`.
