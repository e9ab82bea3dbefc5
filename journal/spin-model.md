# The Spin model, and three defects in the restarted-members rule

The takeover rules were first checked with a randomized model that had no old log devices. docs/model.md describes this one.

## Two owners at once, within the failure budget

We found this schedule by reading the takeover code while writing the model. Spin then reproduced it at 4 slots. The
members are a, b, c, d, e, x and y.

1. d restarts with its device intact. Takeover 2 fences a, b, c, e and the new d: only 4 members, so it waits.
2. Takeover 3 fences a, b, c, x and y, commits its root there, and acknowledges a write.
3. x and y restart with old devices, which have the right `log_id` and no promise for epoch 3. They answer takeover 2.
4. All 7 slots have now answered, so takeover 2 lets the three restarted drives stand for members. It commits its root on
   d, e, x and y, and serves.

A fence quorum of 5 and a root quorum of 4 share 2 drives, and both may forget. Waiting for all 7 slots does not help,
because the answers of a, b and c are older than takeover 3.

| Option | Verdict |
|---|---|
| Fence a second time once all 7 identities are known | Fails, by reasoning: takeover 3 can collect x and y first, and a, b and c after both rounds |
| Store the first root on 5 only after a substitution | Fails, by reasoning: the next attempt inherits the substituted members from the uncommitted root |
| Every takeover needs 5 slots, of any identity, for its fence and for its first root | Chosen. Two such sets share 3 slots. 5 slots are always there within the budget |

## A lost write, with never more than two drives lost

The first model counted every lost device against the budget for ever, so it could not show this schedule. We found it by
asking what a fence reply is worth once its drive has been replaced. The members are a, b, c, d, x, y and z.

1. A takeover fences x, and is paused.
2. x is lost. The old owner admits its replacement, so the array is healthy, and acknowledges a write on the new x, y, z and a.
3. y and z restart with old devices.
4. The takeover resumes and fences the other six. With the reply of the old x it has all 7 slots, lets y and z stand for
   members, sees one fragment of the write, and drops it.

Only the attempt's timeout prevented this, and a VM's clock can stop with it. Now the same 7 drives must answer twice,
which costs one round trip after a power cut. Spin finds the schedule without that rule, and so does
`FenceReplyOfAReplacedDriveDoesNotCountTowardAllSlots` on the real code. The second fence does not replace the five-slot
rule above.

## Filling every vacant slot

Takeover first filled all vacant slots when it lacked members. With 3 of them, two takeovers can each commit on the new
drives and on different old members, if the new drives are wiped in between. That takes 4 lost devices, so it is beyond the
budget, but blank devices had never been able to cause a wrong answer before. Spin found it in the Copied geometry. Now
takeover fills just enough slots to have 4 members, so every quorum contains every intact member.

## Keeping the search small

| Change | Effect |
|---|---|
| A request, its effect and its reply are one step, with no channels | From the start |
| Slots restart for the first time in ascending order | From the start |
| A search can start with vacant slots | Reaching 2 of them otherwise takes 2 restarts and 2 root updates before the faults of interest |
| The last epoch only takes over, and steps that change nothing are disabled | Less than hoped: with 3 epochs and 2 restarts, from 8.0 to 6.9 million states and from 37 to 24 s |

The obvious small geometry (4 slots, quorums of 3) cannot show the schedule above, because its quorums share 2 drives
and only 1 may be lost. That is why there is a second one with a write quorum of 2.

## Results

No violation in any of these. Each of the 15 removed rules gives one.

| Geometry | Epochs | Sequences | Root updates | Restarts | Initial vacancies | States |
|---|---|---|---|---|---|---|
| Production | 2 | 1 | 0 | 2 | 0 | 35,668,103 |
| Production | 2 | 1 | 0 | 2 | 2 | 9,040,785 |
| Production | 2 | 1 | 0 | 2 | 3 | 1,477,332 |
| Coded | 3 | 1 | 0 | 2 | 0 | 14,478,681 |
| Coded | 3 | 1 | 1 | 1 | 0 | 42,012,997 |
| Coded | 2 | 2 | 3 | 1 | 0 | 29,419,499 |
| Coded | 2 | 1 | 4 | 2 | 0 | 11,354,440 |
| Copied | 3 | 1 | 0 | 2 | 0 | 7,624,257 |
| Copied | 3 | 1 | 0 | 2 | 2 | 2,193,357 |
| Copied | 2 | 1 | 4 | 2 | 0 | 61,492,870 |

Three larger searches were stopped unfinished, with no violation so far: Copied with 2 updates and 3 restarts (49 million
states), and, on the first model, Production with 1 update and 1 restart, and Copied with 3 epochs, 2 updates and 1 restart.

## Symmetry reduction

No search with 7 drives had covered a root update. Most states differ only in which slots hold what, so `symmetry.pml`
sorts the slots after every step. Only the filling of several vacant slots depends on their order, so the reduction
applies when the bounds allow at most one vacancy. Times are for one core of a busy machine. No search found a violation.

| Geometry | Epochs | Root updates | Restarts | States before | States now | Time |
|---|---|---|---|---|---|---|
| Production | 2 | 0 | 2 | 35,668,103 | 329,671 | 8 s |
| Production | 2 | 1 | 1 | Unfinished | 2,364,588 | 24 s |
| Production | 2 | 3 | 1 | Not tried | 22,296,187 | 184 s |
| Production | 2 | 1 | 2 | Not tried | 71,958,309 | 613 s |
| Copied | 3 | 2 | 1 | Unfinished | 43,981,736 | 242 s |

A wrong reduction could hide violations. With it, every removed rule of `check.py` still gives one, and so do the four
rules about root updates in the Production geometry.
