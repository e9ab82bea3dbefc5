# The admission of a restarted drive waits for the whole backlog

**Found by** the simulator: seeds 99655 and 90885 of `e7df621`. **Not fixed.**

A restarted drive is admitted once every committed record has been flushed. In both seeds, bucket outages had left
several MiB in the log, and a write buffer of 128 KiB flushed under 0.5 MB/s.

| Seed | Symptom | Test |
|---|---|---|
| 99655 | Three drives of a drive group restarted, which is beyond the failure budget. Writes need a fifth member, so they still stalled 10 s after the drives had returned. | `ExpectedFailureWritesResumeWhenThreeRestartedDrivesReturnToABacklog` |
| 90885 | The array served all volumes, but was not `healthy` 30 s after the last fault. Its backlog had fallen from 7.5 to 1.1 MB under load. No promise limits that time; the check's limit stays. | `BacklogShrinksUnderLoadUntilARestartedDriveIsAdmitted` |

These fixes for the stall were rejected by reasoning, and not built:

| Option | Objection |
|---|---|
| The owner acquires its shard again, so that a restarted drive stands for its former member. | The owner would drop its write buffer. If all three log devices are blank or old, that can hold the only copy of a record. The owner knows only the 4 holders that committed each record, so it cannot rule that out. |
| Admit the drive before the flush. | Fence quorums would then count a member that lacks committed records. |

Copying the unflushed fragments to the new drive would be safe, and independent of the bucket. It needs a new step in
the membership protocol and its model, and its time also grows with the backlog.
