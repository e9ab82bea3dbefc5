# Snapshots under a catalog that does not match the shard

**Problem.** The catalog is the only record of snapshots, and a shard prunes whatever it lacks. That is sound while the catalog is current.
Model reviewers found by reading where it is not: a forced takeover, a restore that pairs a hold's catalog with later shards, and a restore
point, whose flush follows its catalog. In each, a listed snapshot silently returned other data. No option below was measured for speed.

| Case | Rejected | Chosen |
|---|---|---|
| Deleting a family | Pruning what the catalog lacks: a forced takeover then deleted the lost volumes. Inferring a drop from 2^38 tombstones, as format 3 does: the discards of several versions can add up to that. | A drop record, and a flag in the run's footer. A family without datasets is kept until then. |
| An older catalog lists a deleted snapshot | The catalog version of the last removal: it names no snapshot, and a schedule removes one every few seconds. A list of recent removals overflows for the same reason. | Each checkpoint lists the snapshots that it retains, at 4 bytes each if they have the same members. Beyond the root's room, later ones are not checked. |
| The log lost a snapshot's marker | A flag in the catalog: the owner serves reads before the leader could set it. | The same list. A repeated marker has its own operation, so a successor tells it from the original until the next checkpoint. |
| A removal between a restore point's marker and its flush | Delaying removals in the leader: a stalled shard would then keep every other from freeing space. | Until the capture, jobs prune by the tree of the marker's time. |
| A key rotation in that interval | Storing a later catalog's keys in the manifest. | The marker is abandoned, as rotations are rare. |

## Incomplete blocks

An incomplete block needs the sectors of its ancestor version. Copying the ancestor's chunks into its list of older chunks would count them
as live twice, and needs a catalog that knows the branch. Instead the list has only chunks of the same version, and the pruner keeps the ancestor's entry.

## Data key numbers

A forced takeover cannot know how many rotations it lost, so it skips 32 numbers. After more than that, a number is reused. Blocks of the lost key
then fail authentication, which gives the same I/O error.

## A pass above an unreadable base run

Reading both designs missed this, and `StoreProperty.MatchesModelWithSnapshots` found it once it also hid segments. Such a pass merged the run of
relocated blocks without its base run. The result lost `has_superseded_versions`, so a volume read a snapshot's older block once the base run was readable again.
Pruning a relocated entry also exposed the base run's entry in a released segment. The two runs are now merged only together.
