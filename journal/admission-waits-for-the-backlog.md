# Writes waited for the whole backlog after three drives restarted

- **Found by** the simulator: seed 99655 of `e7df621`.
- **Symptom.** Three drives of a drive group restarted after a bucket outage. Writes still stalled 10 s after the drives had returned.
- **Cause.** Writes need a fifth member, and a drive was admitted only once every committed record had been flushed.
- **Fix.** While only 4 members respond, the owner repeats its fence, which lists each drive's durable records. A drive replaces
  its former member in one root if it holds every unflushed record that the member acknowledged. The owner does not know who
  acknowledged an inherited record, so the drive must hold it, or the devices of 4 members must. The test is on contents, so a
  blank or old device that lacks a record still waits for the flush. The two member sets comprise 8 processes, so 4 of one meet 5
  of the other. The Spin model has the step, with the second criterion, and fails without the criterion.
- **Second cause.** Two restarted drives each waited for a flush of their own. Those that have returned when a flush starts now share
  it (`OneFlushAdmitsTwoRestartedDrives`).
- **Cost.** One fence per second, shard and drive while writes are stalled in this way.
- **Limits.** If all three devices lack records, writes wait for the flush. With 5 or more members a restarted drive waits too,
  so the array serves but is not `healthy` until then (seed 90885, `BacklogShrinksUnderLoadUntilARestartedDriveIsAdmitted`).
- **Tests.** `WritesResumeWhenThreeRestartedDrivesReturnToABacklog`,
  `OnlyTheCompleteLogOfThreeRestartedDrivesIsReadmittedWithoutTheBucket`, and the `RecoveryPlanTest`s on complete logs.

These fixes were rejected by reasoning, and not built:

| Option | Objection |
|---|---|
| The owner acquires its shard again, so that a restarted drive stands for its former member. | The owner would drop its write buffer. If all three log devices are blank or old, that can hold the only copy of a record. |
| Admit every drive before the flush. | Fence quorums would count a member that lacks committed records. |
| Copy the unflushed fragments to the new drive. | Its time also grows with the backlog. |
