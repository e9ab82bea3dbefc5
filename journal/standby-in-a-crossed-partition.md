# A controller that could serve stayed in standby

- **Found by** an independent model tester of recent fixes.
- **Symptom.** Each controller lacks 3 other drives of drive group 1. One lacks the bucket and its peer, and the other reaches only 4 members of
  a shard of drive group 0. That shard stayed offline, although the first controller reaches all of its drives. In the simulator, 21 of 300
  random orders and timings of these faults showed it.
- **Cause.** The second controller won the election, and noticed that its peer reaches the awaited drives. That only made it ineligible.
  It stood by for an eligible peer alone, and the stalled drive group makes both controllers ineligible.
- **Fix.** It also stands by if its peer can acquire every shard that it serves itself, once per partition. None of the 300 runs fails then.
- **Cost.** Its clients are reset. Once the peer has admitted the restarted drive, the shards can move back, because the peer lacks the bucket.
- **Tests.** `PartialPartitionTest.LeaderYieldsToAPeerThatCanServeOnlyOneDriveGroup`, and `standby_with_quorum_never_returns.py`, which showed
  the bug only in some runs.
