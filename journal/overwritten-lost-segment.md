# Overwritten lost blocks kept the source needed

**Found by** an independent model tester of restore. After the advised overwrite, the array stayed `degraded` and
refused every hold.

**Cause.** The lost segment stayed in the manifest until enough garbage started a pass.

**Fix.** A pass starts once the shard's map scan finds no volume in its lost segments.

**Cost.** One merge of the shard's block map.

**Test.** `tests/reproductions/restore/overwritten_loss_blocks_holds.py`.
