# A pending hold lost a deleted volume

**Found by** an independent model tester of restore. A volume that was deleted after the hold's time was not in the
hold.

**Cause.** A hold gets the catalog of its activation, and each shard's state of some time before that.

**Fix.** `volume delete` is refused while a hold is pending. The hold's time is read within its catalog update.

**Cost.** A deletion has to be repeated after the hold is active or released. [A later fix](deletion-refused-during-a-hold.md) removed the refusal.

**Test.** `tests/reproductions/restore/pending_hold_loses_deleted_volume.py`.

Uploading the earlier catalog would not do: a shard can drop the volume before it takes the hold.
