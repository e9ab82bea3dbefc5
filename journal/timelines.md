# Timelines replace the guesses about forks

**Problem.** A bucket can have objects of several histories of one array id. Release 0.5 ordered them by versions, wall clocks and the majority of the
drives' boot ids, in about 200 lines. Each fix left a smaller gap; three tests still showed a restore of a discarded fork's hold.

**Decision.** The catalog's root records its ancestry. A restore uses the state that descends from all others, and otherwise needs `--timeline`.

| Question | Options | Choice |
|---|---|---|
| Where | In the catalog: every controller has it, but the new id needs a second commit after the takeover. A crash between the two loses it, and the check for old log devices would take each start for a catalog change. In the root: the takeover's first root has it. | The root. |
| When | At cold starts and forced takeovers: the takeover has to classify itself. At every takeover of the catalog: nothing to classify, and the `view` of a data shard's root then names its timeline. | Every takeover, and each forced takeover and new hold. The hold covers forks from memory snapshots, which have no takeover. |
| Size | 24 bytes each, in the 4 KiB that a root has besides a full catalog. | 120. The reader joins the histories of all objects, so nightly holds chain without limit. An active hold beyond a gap is proved by the catalog that lists it. |
| Formats 1 to 3 | Keep the old rules, or treat each view as a timeline without a parent. | The latter: one code path. An old backup that spans a failover needs an option. |
| An incomplete newest manifest | Fall back to the newest complete one, or refuse. | Refuse, and name `--newest-complete` and the holds. The fallback can be months old. |
| A drill beside its source | 0.5 ignored a drill whose last flush had an earlier time. | Any drill that has served needs `--array-id`. |

The options were compared by reasoning; only the chosen ones were built.

**Wrong guess.** The parent's id and catalog revision seemed enough. But a running original publishes restore points for up to 30 s without a new catalog
root, so a fork from that time looked like their descendant. Each manifest therefore needs a catalog root that was committed after its markers
(`ForkOfARunningArrayDoesNotContinueItsLaterRestorePoints`).

**Second wrong guess.** Every shard's root was assumed to have the current view. A surviving controller keeps its shards' roots, so the first version
refused an ordinary bucket of 0.5 after any failover. A run of 0.5 showed it; the test images have no failover. Lower views are now accepted
beside a root copy of the catalog (`ShardsThatKeepTheirViewInAFailoverAreNoFork`).

**Limit.** A fork from memory snapshots of all VMs shares its timeline until a takeover or a hold. If the two also share the state of their random
generators, they can draw the same id. No test covers such forks.

## Other guesses that became options

| Guess of 0.5 | Now |
|---|---|
| A source that does not seem to run is lost. | `--replace-source` or `--drill`. |
| A file in the user's home directory has the last hold of a name. | `verify` needs `NAME@TIME`. |
| A random offset keeps the volume ids of two restores apart. | The NGUID has the creating array's id. The catalog stores it per range of volume ids, so no code that creates a volume can omit it. |
