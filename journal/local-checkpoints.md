# Flush that does not wait for the bucket

**Problem.** A checkpoint needed all its objects in the bucket. In an outage, records piled up in the log and in two indexes: 30 bytes per block on the
controller, and 80 bytes per fragment on each drive. A takeover indexed them one by one, at 0.6 s per million, and a replay never ended without the bucket.

**Decision.** A [local checkpoint](../docs/checkpoints.md) beside the durable one. It is only a hint: the recovery plan, member replacement and the trimming of the
log still start at the durable checkpoint, and any root may omit the local one. So the safety argument of the log is unchanged.

## Options

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| When is a strip acknowledged before its upload? | Only after uploads have stalled | Always. Each flush would need two roots, and each strip a second read and checksum. An overloaded bucket would no longer throttle, and the restore point would lag by the whole log. |
| How does the owner return to the durable checkpoint? | A new takeover that drops the local one | A rollback inside the store, with jobs, caches and segment ids in flight. The cost is that a return needs 5 members. |
| Who tracks uploads? | The owner, one request per strip | Drives that report a watermark. They cannot rebuild a strip, and forget their state in a restart. |
| What does a drive keep of an evicted record? | One bit | Nothing. A gap would look like the end of the log, and every rule that counts holders would change. |
| Does collection run? | Yes | No, as in the first version. The pool is 92% full of data and garbage in steady state, so the reference array would have had 0.6 s of room. |

## What failed

- **A fixed stall timeout of 300 ms.** `BacklogTest` has a bucket whose bandwidth limits flush. It served each controller in bursts, and the gaps counted as
  stalls: 835 segments were deferred after the outage had ended, against 347 during it, and a write waited 12.8 s. With a timeout of 3 times the recent
  peak gap, none was deferred after the outage, and the longest wait was 9.6 s. Waking the retries at the end of a stall had gained nothing by itself (12.85 to 12.82 s).
- **Sending every strip again when a stall begins.** On a controller link of 25 MB/s, the duplicates slowed flush until the controller yielded as slow: 5 takeovers in
  `FlushOfABacklogCausesNoTakeover`. Asking each drive first gave none.
- **Trusting the drive's index.** A scan of the local disk skips locked strips, and a hung transfer holds the lock. A wiped strip was therefore reported as
  stored, and was not rebuilt. A query now omits a copy that has failed a verification.
- **Loading the durable manifest at takeover,** to find the segments that await upload. Once collection ran, its footers could be only in the bucket. The local
  checkpoint stores the lowest unuploaded segment id instead.
- **Returning as soon as 3 drives are silent.** After a merge, the durable checkpoint needs the bucket, so a pause of 2 s would have stopped every read for the rest of the outage.
- **The simulator's monitor** took the removal of a local copy for proof that a segment is dead, and then let a rollback of the bucket destroy its objects. Two of 45 seeds
  returned to a durable checkpoint that had lost data in that way. The limit is real, and is in the documentation: it takes the loss of objects and of 3 local disks.
- **Returning whenever the bucket answers.** An outage can end with an emptied bucket. A pause of 3 drives for 5 s then discarded the local checkpoint, which had the only
  readable block map, and reads of a real array failed although no drive had lost anything. A return that needs the bucket now lists the durable checkpoint's objects first. If one is
  absent, it needs proof of a loss from the drives. Refusing every such return would be simpler, but one absent object would then stall a shard for good after a power cut.

## Related fixes, each by itself

| Change | Gain |
|---|---|
| A bypassed drive gets its strip on a second connection, and owners rebuild what a drive cannot refill | The three reproductions of reads that stop in an outage pass. The two changes were not run separately. |
| A read fetches all its evicted records before it fills its blocks again | A 32 MiB read of 512-byte writes took 0.39 to 0.47 s in 5 runs on a busy machine, against up to 63 s on 0.5. |
| The recovery plan merges 64 holders at a time | `plan_recovery` alone, for 20 million records: 96 to 109 ms of CPU time, against 502 to 548 ms, in 3 runs each. |
| Two thirds of the log reserve belong to takeovers | Reads continue after a takeover on full logs. It costs 1 MiB of log per shard. A log under 6.2 MiB per shard has less than those two thirds, and one under 2.1 MiB per shard none. |
