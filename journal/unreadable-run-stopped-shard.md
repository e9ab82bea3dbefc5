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
