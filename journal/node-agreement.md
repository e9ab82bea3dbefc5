# Nodes that disagree, and duplicates

## Problem

The handshake compared a name and the secret. A controller whose file had 7 more drives computed other drive groups for the
shards, took them offline, and called good drives blank. A second controller-1 displaced the first on the peer port and was
displaced in turn, with up to 3 view changes per second.

## Options

None was measured for speed: the checks run once per connection.

| Question | Option | Verdict |
|---|---|---|
| Settings | A hash of the file in the handshake | Forbids every rolling change, and names no key. |
| | Store every shared key in the catalog | An array of format 1 would store for ever what was mistyped during its upgrade. |
| | **Store the layout, compare a few keys, let drives report sizes** | Chosen. The majority wins by itself, as a controller needs 5 drives of each drive group. |
| Timers | Must be equal | Needs an outage to change. Only a timeout under two of the peer's intervals does harm, so only that is refused. |
| Layout of format 1 | Take it from the file at the first start | Wrong if the file was edited in the same step. |
| | From the strip keys in the bucket | Takeover must not wait for the bucket. |
| | **From the roots on the catalog's drives** | Chosen. With N drive groups, the first shard there after 0 and 1 is 2N. |
| Duplicate controller | The first to connect keeps the name | Two that start together can split the drives 4 to 3, and neither has a quorum. |
| | Only the stored address is admitted | A replacement would need a command, which needs a running controller. |
| | **Rank by the last view joined, then by process id** | Chosen. Every drive decides alike. |
| A proven duplicate | Exits | systemd starts it again, and it gets in when the original restarts. |
| | Is refused for ever | A replacement that was started too early never gets in. |
| | **Waits 5 failure timeouts after the holder is gone** | Chosen. Longer than systemd's restart, shorter than the 10 s promise. |
| Duplicate drive | Ignore it, as nobody connects to it | Harmless, but invisible. **Drives announce themselves**, which also gives changes of address. |

## Failures and wrong guesses

- A controller took every epoch with its own index for its own. If it was paused, replaced and resumed, it kept its clients
  although another process had led a view. It now compares the boot id too (`kResetClientsAfterReplacement`).
- A controller with an outdated file could be ineligible, so it never joined, and never read the catalog that would have
  corrected it. Sending the drive group count in `PeerState` fixed only a file that was too long. The simulator found the
  file that was too short, and a cluster test the one with three old addresses. A standby now fetches the catalog.
- Omitting the controllers' presences from the heartbeat replies to workers looked free, but a drive reads them there to
  judge its own bucket access. A mutation test's schedule failed on all 30 seeds.
- A drive that refused its device exited before anybody learned why. It now announces the cause first.

## Not solved

Two machines that open one shared block device under the same drive index. The second writes the superblock before it can
ask anybody, and asking first would make a cold start depend on the controllers.
