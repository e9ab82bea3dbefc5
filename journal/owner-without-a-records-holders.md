# An owner that could not read a record kept its shard

- **Found by** the simulator: seed 7000835 of `e4468c1`.
- **Symptom.** Each controller reached 6 of 7 drives. One shard never flushed again, so the logs filled and every shard stalled.
- **Cause.** Two drives had returned from a power cut with old log devices, which left some committed records with 2 fragments. Before they were
  flushed, the owner was cut off from one of the 2 holders. It still had 6 members, so it reported no outage, and retried the read for ever.
  Its peer reached both holders, but had no more drives, so nothing made the owner yield.
- **Wrong guesses.** The pool was overfull, but flush had credit again within a second. The logs were full, but the takeover had left no
  [unrepaired tail](full-logs-blocked-takeover.md).

| Option | Verdict |
|---|---|
| Report a stall if fewer than 5 members that are not lagging respond | The root lists every restarted member that lacks such a record, here 5 of 7, so this is true with all drives up |
| Copy these records to 4 members during the takeover | The logs were full, and the time of a takeover would depend on the backlog |
| Give up the epoch if the shard has lagging members, and a fence quorum answers a load without the record | Chosen. The next takeover fails with "waiting for drive-03", for which the hand-over rules exist |

In the seed, on `e4468c1` and without the condition on lagging members, the peer owns the shard 2.8 s after the failed load.

- **Cost.** If the holder has really failed, which is a third failure in the drive group, the shard is offline until it returns. Before, it served
  other blocks until the logs were full. Without lagging members nothing changes, so reads continue with 2 blank drives and a paused one.
- **Test.** `PartialPartitionTest.OwnerThatReachesTooFewFragmentsOfARecordYields`, with and without a link between the controllers.
