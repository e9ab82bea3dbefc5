# The fifth answer for a record can be a later append

**Problem.** Release 0.5 [committed a record on 5 of the 5 drives](writes-acknowledged-beyond-the-budget.md) that it was sent to. One device write in
1,000 stalls, so 0.5% of batches waited for a resend, and later records waited behind them. That uses most of the 1% that p99 allows.

Recovery needs 4 holders. The fifth member only has to show that its device worked after the record arrived (P4). Batches rotate over the 7 drives, so the
next batch shows that without a further message.

## Options

Prototypes in virtual time, one run of 187,000 writes each, with 35 us per hop. Times are in us.

| Rule | p50 | p99 | Over 1 ms | Cost |
|---|---|---|---|---|
| 5 of 5 | 485 | 904 | 0.74% | |
| 4 of 5, as in 0.2 | 450 | 578 | 0 | Violates P4 |
| **4 holders and a later append (chosen)** | 481 | 612 | 0 | An acknowledged record can have 4 fragments, not 5 |
| 5 holders, with an early resend | 484 | 684 | 0.03% | 6% more bytes |
| 5 of 6 | 456 | 582 | 0 | 20% more messages |

With 1 slow device write in 200, `WriteLatencyTest.SlowWriteOfOneLogDeviceDoesNotDelayItsRecords` has a p99 of 1,099 us on 5 of 5, and meets its bound of 663 us with this rule.
On a real array it was measured only [together with other changes](per-write-costs.md).

## The rule

A record keeps the number of the first batch after its arrival. A member counts once it has answered a request of that batch or a later one, of any shard,
that needed a device write. That is the probe of a full log, or an append with a record that had never been sent. A resend can be a duplicate, which a
drive answers from its index, and a refusal or rejection writes nothing. A change of member resets the slot. At low rates there is no later
append, so a resend remains the fallback.

## Evidence

| Check | What it shows |
|---|---|
| `model/shard_log.pml` | It has always committed on 4 holders, so its result covers this rule. |
| `model/commit_rule.pml` | P1's 4 holders and P4, in 790,000 states, and a violation without each of 6 rules. |
| `FailureBudgetTest`, `WriteLatencyTest.ThirdHungLogDeviceStopsAllLaterWritesUnderLoad` | P4 with replies in flight, with full logs, and at 62,500 writes/s. |
| Mutations `CountOnlyLaterBatches`, `CommitOnFenceQuorum`, `DurableOnWriteQuorum` | The simulator detects their removal. The rules for duplicates, refusals and replaced members are removed only in the model. |

The first model let all 7 drives have a request in flight, and did not finish in 100 s. It now allows 2 at a time, and takes 4 s.
