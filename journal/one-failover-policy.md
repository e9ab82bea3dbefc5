# One failover policy

- **Problem.** `election.h`, `FitnessAssessor`, `StallResolver`, `Leadership::choose_owner` and `Coordinator` each decided a part of who serves, with three
  failback delays. Each guessed from counts of drives whether the peer could take over. Where two guesses disagreed, ownership
  [moved back and forth](hand-over-repeats-without-peer-link.md). None knew [the hosts' paths](yield-to-a-duplicate-without-paths.md).
- **Decision.** `LogAssessor` applies `has_fence_quorum` to each shard's highest root. `decide_failover` is a pure function of both controllers'
  results. `DecisionFilter` passes each of its outputs through an instance of `Hysteresis`.

| How a controller learns what it could acquire | Verdict |
|---|---|
| Attempt the takeover, and remember the failure | The old way. The attempt fences the working owner. Kept only for missing fragments, which no root shows. |
| Poll `QueryShard` | Not built. It returns whole roots, including the catalog, and needs the topology. |
| Heartbeat replies list the members of each root | Chosen. Only a controller that lacks a drive of the group asks, so a healthy array sends none. |

| What a slow controller does with a host's only path | Verdict |
|---|---|
| Keeps its shards | One such host would keep every other host slow. |
| Yields, and returns if no host follows | The host has an outage first. |
| Moves its shards and forwards, as in a drain | Chosen. An NBD client has one connection at a time, so it counts only if the peer has a new address. |

## What failed on the way

- **A needless takeover had hidden a stuck flush.** An owner without the bucket retried for ever the upload of a strip whose drive had been down. It
  never admitted that drive, so its peer could never acquire the shard. `SegmentWriter` now offers the strip to a drive that returns.
- **Confirmation time carried over between causes.** Hung log devices collected 1.1 s towards a trial move, which needs 3 s. One controller then saw the
  hang a heartbeat before the other, which needs 1 s, and the shards moved. A change of the cause now restarts the confirmation.
- **A vacant slot lets a peer acquire the catalog with 4 members,** which cannot commit. A leader with a link to its peer yields only for `can_commit`.
- **`ShardKeepsItsControllerUntilItHasTakenAPendingHold` had passed by accident.** It took a shard that was between two workers for one on the other controller.

## Results

Seeds 1 to 400 of the simulator: 399 passed before (176 failed `stability`), and 400 with the first version of the policy. Traces differ, so that shows no
fix. Seeds 8002110 and 47675, which had failed `progress` on an earlier commit, already passed before the change.
