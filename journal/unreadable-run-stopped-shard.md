# An unreadable run stopped flush or collection

Found in the project's own documents, which listed it as a limit.

**Symptom.** An unreadable footer stopped a shard's flush, which filled its drive group's logs. An unreadable page stopped its
collection, so its garbage filled the pool. Either stalled other volumes in the end.

**Cause.** The manifest opened only with every footer, and a pass always merged every run.

**Fix.** The manifest opens with a placeholder for the runs from the first unreadable footer down, keeps their references in each
checkpoint, and goes on loading. Live sets and orphan sweeps wait, because they need every segment. After a pass fails, passes merge
only the runs above the unreadable one and keep their tombstones, until an attempt on all runs succeeds. Merges no longer read a
partition whose volumes have all been deleted.

**Cost.** A footer field in format version 3. The runs left out keep their space, and their overwritten blocks count as live. Below a
footer that is lost for good, that never ends.

**Tests.** `UnreadableRun.*`, the store's property test with hidden segments, and
`test_volume_without_any_strip_stalls_no_other_and_stays_reported`.

## Strips above a lost footer were not repaired

Without live sets, drives did not refill, scrub or upload again what the shard flushed later, so further faults could lose it. The
owner now sends a partial set of the loaded runs. It adds to what a drive knows, moves no floor, and does not count as the shard's
set, so it cannot make a strip dead or release the source of a restore. **Test:** `test_strips_above_a_lost_footer_are_refilled_and_uploaded_again`.

## Runs below a lost footer were never released

Only the lost footer knew their volumes. The checkpoint now names the oldest run of each volume, and the owner releases the unreadable runs
once newer ones drop all of those volumes. The catalog was rejected as evidence, because a worker's copy can lack a new volume.
**Cost:** 6 bytes per volume in each root. A shard with over 256 volumes, or a run of format 1, has no such index.
**Tests:** `RunsBelowAnUnreadableFooterAreReleasedOnlyWithTheirLastVolume`, `test_deleting_the_volumes_of_a_lost_footer_frees_their_space`.
The first version also indexed volumes that a lost run itself had dropped, and waited for their deletion forever, as an independent model
tester found (`earlier_deletion_keeps_lost_runs.py`).
