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

## Measurements on separate machines

docs/topology.md has the set-up. One array was expanded in turn, so the sizes did not alternate. Each figure is one phase of 10 s.

| Drives | Local disks | Pending writes | Writes/s |
|---|---|---|---|
| 14 | On the capped disk | 448 | 9,388, 9,328, 9,376, 9,285 |
| 28 | On the capped disk | 896 | 19,651, 19,179, 19,998, 15,424 |
| 28 | On tmpfs | 896 | 19,054, 19,488, 20,112, 19,371 |
| 56 | On tmpfs | 1,792 | 35,126, 34,536, 36,449, 33,674 |
| 56, without the cap | On tmpfs | 1,792 | 30,316 to 39,151 in 4 single seconds |

The phase with 15,424 had a stall of 6 s, without a warning or a view change. The guess is that the kernel wrote strip files
back to the capped disk that also held the log. It did not recur with the local disks on tmpfs, which supports that without
proving it.

The guess for 56 drives was that 2 workers, each sending batches to 4 drive groups, would be the limit. Each used 30% of a
core, with or without the cap, and a drive's log thread 7%. The tunnel of the virtual network used more of a controller's VM
than the controller did. That leaves the controllers' network path, by elimination: its bandwidth was not measured.

On one machine, with 32 shards and `injection.log_bandwidth=5MB`, one run gave 3,860, 7,778 and 16,300 writes/s.
