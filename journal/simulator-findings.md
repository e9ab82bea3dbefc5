# What the simulator found

In its first campaign, 998 of 1,000 seeds passed. No seed has shown a
wrong read, a lost write or a forbidden acknowledgment. Every defect so far was a loss of availability. Seeds are tied to
a commit, so each defect has a directed test in `tests/simulation/regression_test.cpp` instead.

## Defects

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The catalog stays offline with two blank drives and controller 0 cut off from two others (about 1 seed in 1,500, with the next row) | Five drives responded, so controller 0 stayed eligible and outranked its peer, which reached all seven | A stalled controller is ineligible while its peer reaches more drives | `LeaderYieldsIfOnlyItsPeerReachesEnoughMembers` |
| The same for a data shard on the follower | The same | The same | `FollowerYieldsAShardThatOnlyItsPeerCanRecover` |
| A healthy leader resets its clients one second after a power cut (2 in 8,000) | The first version of that fix stayed ineligible for 2 s after any stall, including the wait for drives at start-up | The delay starts only when the controller stands by. The `stability` check was added. | `LeaderKeepsItsViewAfterAStallAtStartUp` |
| A shard is offline for good with five intact logs (1 in 4,000) | When a vacant slot's drive went away, a member that did not exist took the slot. That ended the slot's credit toward the fence quorum. | The slot stays vacant, so several can be | `SlotWhoseReplacementWentAwayStillCountsAsVacant` |
| The same with two vacant slots and two lost logs (1 in 27,000) | Three members cannot commit a root | When all 7 drives answer, drives fill the vacant slots in the takeover's root | `TwoVacantSlotsAndTwoLostLogsAreRecoverable` |

### Why several vacant slots are safe

The [Spin model](spin-model.md) checks this argument, and led to filling only as many slots as needed. With `v` vacant slots a
quorum is 4 of `7 - v` members. Any 4 of them that answer a fence leave at most 2 unfenced and share at least 2 with
every quorum, as with one vacant slot. Vacant slots are filled only when all 7 drives are fenced and at most 2 members
have lost their logs, so the newest root and 2 fragments of each record are visible. A later takeover sees the new root,
because it is stored on 5 slots and 5 slots must answer. A filled slot is then like any newly admitted member.

## An acknowledgment after a short pause

Seed 873 paused a controller for 530 ms, during which a connection reset let its peer depose it at once. On resuming it
acknowledged a write, which the successor had kept. The suspension gate had ignored gaps under 550 ms, on the wrong
reasoning that deposition needs `array.failure_timeout` of silence. It now holds replies after any gap of over two
heartbeat intervals, which is the least that an idle worker can tell from its own sleep.

## The controllers compared different sets of drives

In seed 902164 a takeover needed all 7 drives, and only controller 1 reached them. Controller 0 did not yield. It had no catalog
yet, so it also counted the 7 drives that its configuration listed for an expansion, and found 13 against its peer's 7. The first
guess was that the election prefers controller 0 regardless. The counts are now compared over the drive groups that both watch.

## Failures of the test itself

- **A log deadlock that was a configuration error.** Ten of the first 4,000 seeds stalled with uncommitted records
  pinning full logs. The simulator had set `log.device_size` to the fixed metadata plus a tiny ring, and the controller
  derives its window from the whole size, so the window exceeded the ring. With consistent sizes, 6,000 seeds showed none.
  Resends may use the reserve all the same, but no test forces that path in a whole array.
- **The stall check** counted from the third drive's failure. Replies that a partition had held arrived later and made the
  drive look alive. Detection time now restarts when a partition heals.
- **The restore check** waited `flush_age` + 2 s for a root copy that is due 2 s after its commit. It now waits 3 s after
  everything is flushed and ownership is stable. The two seeds that failed it were the spurious takeover above.

## How strong the schedules are

Mutations measure that. The first schedules had 1 to 5 faults per round, each lasting up to 4 s. In 400 seeds they
detected 14 of 24 mutations. Takeover takes about 1 ms and nearly always hears from all 7 drives, so the quorum rules
were rarely at their limits. Rounds of 5 to 30 short faults, timed by event count so that they land in busy periods,
detected 4 of the other 10 in 1,500 seeds. All ten have directed schedules, which need 10 to 200 ms each.

Two checks were too weak at first. A write on a fenced connection was recorded as expiring at once, which a checker can
explain as having happened at that instant; it is now left out of the history, so any trace of it is an error. The
orphan check only looked for incomplete segments; it now compares bytes exactly.
