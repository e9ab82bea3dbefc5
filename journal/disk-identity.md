# Copies of log devices are recognized by identity

## Problem

Release 0.5 refused old or forked log devices only if something knew of a later state: a root copy, a controller, another drive group, a
watermark or a bucket token. Each source lags, so each fix left a smaller window. A fork of a stopped or paused array had no such evidence at all.

## Decision

The superblock stores a hash of the disk's identity. On a mismatch the drive takes a new log id, so every existing rule treats it as a lost device,
and reports the former id with each fence. A takeover that needs such devices waits for `force-takeover`. With 3 copies in drive group 0 no token is
written, so no node is verified, and none changes the bucket.

| Option | Result |
|---|---|
| A flag in the superblock, cleared by a new message | Rejected: it must be cleared when all shards have admitted the drive, which no single owner knows. Ids need no clearing. |
| The drive exits on a mismatch | Rejected: one copy would need an operator, and a moved array one command per drive. |
| Device number, file system UUID or LVM UUID | The first changes with a boot, and the others are copied. |
| Inode number and creation time alone | A snapshot of the volume keeps both, so the serial numbers below the file system are included. |
| Change time, for `cp old log`, which keeps the inode | The drive's own writes change it, and a killed process cannot record it. |
| A mapped file beside the log | Chosen for that case. It costs three stores per append, and no system call. Not benchmarked. |
| For `cp -a` over both files: the change time of a third | Rejected: `chown -R` would make every log a copy. Space beyond the end of the mapped file survives that, but no overwrite. |

The comparisons with other evidence stay. They cover a disk that is reverted in place, and refuse even a forced copy if the bucket has newer data.

## Wrong guess

The first version stored the writer's durable position in the mapped file. That position advances after the replies of a write, so the file was one write
behind, and `test_old_log_files_are_refused_until_the_current_ones_return[overwritten]` saw the old logs accepted.

The first version also deleted the [wait of up to 35 s](clone-that-starts-at-once.md) as redundant, and the fork tests gave their copies new disk ids.
A fork whose disks keep their ids, or have none, was then accepted if it started before the original's next beacon, although 0.5 refused it. The wait is
back, and those tests keep the ids.

## Limits

- Disks that keep their serial numbers, or have none, and a copy that overwrites both a log file and its `.head` file without truncating them.
- Copies made before the upgrade, which have no identity.
- A RAID that gets a new member, or a kernel that reports another `wwid`, makes a log look like a copy. That costs a command, never data.

## Earlier limits that this closes

| Entry | Test |
|---|---|
| [Copies under 2 s old](partly-reverted-drive-group.md) | `OldLogTest.RecentCopiesAreRefusedWithoutAnyOtherEvidence` |
| [The group with evidence lacks a drive](old-logs-compared-per-shard.md) | `OldLogTest.CopiedDriveGroupWaitsWhileTheGroupWithEvidenceLacksADrive` |
| [A duplicate with a copied log](duplicates-at-controller-start.md) | `RecoveryPlanTest.DuplicateWithACopiedLogDoesNotStandForItsMember` |
