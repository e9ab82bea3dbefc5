# Expansion and moving logs

## Problem

Drives could not be added. Segments can go to any drive group, but a shard's log must move too, or new drives add no write
throughput. A move must survive the failure of a controller and two drives at any step, and stall a volume for under 1 s.

## Options

| Question | Option | Verdict |
|---|---|---|
| Commit point | A last root on the source that names the target | Whoever finds it must finish the move, and two such controllers can store different members under one version. |
| | **The catalog** | Chosen. It already decides between leaders, and a root on any other drive group is inert. |
| Who fences the source | The owner, with its own epoch | That epoch can be from an earlier view, and a root of the closed store can still be in flight. |
| | **The leader, with an ordinary takeover** | Chosen. It adds two log device writes, and no new protocol. |
| The last records | Copy them to the target | Independent of the bucket, but unbounded: 250 MB at 500 MB/s and a flush of 0.5 s. It would need the hold as well. Not built. |
| | **Hold writes for one small flush** | Chosen. The hold ends after 0.5 s, and the move is tried again. |
| Which logs move | As few as possible | Workers then get shards of more drive groups, and send more batches. |
| | **All that are not where a new array would have them** | Chosen. 16 of 32 from 14 to 28 drives, which is the minimum; 20 instead of 10 from 14 to 21. |
| Promises on the source | The leader renews them on each drive that restarts | Safety would depend on its being in time. |
| | **A takeover with at most 2 running members confirms its view** | Chosen. Three running members always include one that the move fenced. |

## Failures and wrong guesses

- The first version confirmed the view after any takeover with a restarted member. That made the mutation test of
  `kTakeoverOnFenceQuorumOfSlots` pass without its rule on 200 of 200 seeds, and made such takeovers wait for the catalog
  without need.
- `AcquireShard` first carried only the log's drive group. A follower with an older catalog could then own a shard with segments
  on drives that it did not know. It now carries the catalog version.
- A drive that is down during a move keeps the shard's records, which would pin its log for ever. Hence the retired root.
- A drive gets its array id from its first root, so a drive group without logs never got one, and never refilled.
