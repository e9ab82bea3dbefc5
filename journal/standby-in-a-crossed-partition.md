# A controller that could serve stays in standby

- **Found by** an independent model tester of recent fixes. Open; no fix has been tried.
- **Symptom.** Each controller lacks 3 other drives of drive group 1. One lacks the bucket and its peer, and the other reaches only 4 members of
  drive group 0. That group's shards stay offline, although the first controller reaches all of its drives.
- **Probable cause.** The second controller wins the election, and `is_stalled_by_partition` finds its peer ineligible.
- **Test.** `standby_with_quorum_never_returns.py`, an expected failure.
