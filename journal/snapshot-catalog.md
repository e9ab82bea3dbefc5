# Snapshots in the catalog

## Problem

The array must hold 50,000 volume snapshots with takeover as fast as before. The whole catalog is one root of at most 2 MiB. Every
update copies it several times, encodes it three times and sends it to the peer, and each NBD client that fails over makes an update.
The control thread that does this also sends the heartbeats.

## Representation

Bytes for 50,000 volume snapshots of 400 volumes, computed with liblz4 on generated tables. Names have 34 characters and end in a time.

| Option | 125 snapshots of all volumes | 50,000 of one volume each | The same, named by UUID |
|---|---|---|---|
| A list in each volume | 3,200,000 | 3,200,000 | 3,300,000 |
| One row per snapshot, with its members | 807,000 | 3,600,000 | 3,700,000 |
| Those rows in LZ4 | 11,002 | 905,734 | 2,691,909 |
| **Columns, with differences of generations and times, in LZ4** | 7,408 | 689,669 | 2,305,895 |

Not built: a table in each shard, which needs a reconciliation with the catalog after every crash, and a shard's root has 28 KiB;
and varints with shared name prefixes, which is more code than a call to LZ4. The last column is a miss: such snapshots fill the
table's 1 MiB at about 22,000.

The table is immutable and shared between copies of the catalog, with its compressed bytes. On a running array the catalog's root
grew from 33 kB to 47 kB with 125 snapshots of 400 volumes, events included, and to 465 kB with about 47,000 separate snapshots.
The control thread keeps replaced catalogs until the workers have released them, so that no worker frees 50,000 entries.

## What it still costs

A `dev` array on a 32-core VM with a load average of 50 to 75. The control plane, the API and the CLI were compiled with `-O1`.

| | No snapshots | With them |
|---|---|---|
| `volume clone`, median of 5; 125 snapshots of 400 volumes | 47 ms | 62 ms |
| From SIGKILL of the leader to an acknowledged write, 3 runs; about 45,000 separate snapshots, and 1,000 more requested each second | 47, 40, 52 ms | 88, 89, 73 ms |

Each published catalog builds a version tree, the follower decodes the table again, and a command makes three commits with its audit
records. Reusing an unchanged table and tree would save most of that. It was not built, since detecting a failure takes up to 1 s.

1,000 schedules with an interval of 1 s got 800 to 1,000 snapshots per second, with one failed barrier in two runs. A manual snapshot then waited for a
round of barriers: 0.9 s, and 1.4 s for a rollback.

## Protocol

A command only commits a pending snapshot, through either controller, and waits for the catalog to show it active. The leader runs
the barriers. The alternative, a request to the leader that does everything, needs a new message and separate code for crashes. Here a new leader
finds the pending entry, gives it a new generation, and continues.

| Hazard | Rule |
|---|---|
| A stalled shard's barriers would take 2 s each, and delay all others | The leader tries only snapshots whose shards report an owner, and commits its results after each failure. |
| A snapshot is taken long after its command failed, and has what it was meant to precede | A manual one is abandoned after 8 s. A scheduled one waits. |
| A rollback between the request and the barrier leaves a member on a replaced branch | The rollback moves the member, and renews the generation. |
| A volume grows between the two | Sizes are recorded at activation. |
| The bucket's catalog lists a snapshot whose blocks a later root has dropped | Removal waits until the bucket has the deletion. This also replaced the drop-volume record and the list of recent deletions. |
| The bucket's catalog lists a snapshot whose marker a root lacks | The restore omits it, in all its shards. |

## Rollback

A new volume id for the rolled-back volume would have fenced every attached host. It would also change the WWID that hosts mount by. So the id stays
and the branch changes, at the price that `--force` under a mounted file system corrupts the new branch. The snapshot itself is unharmed.

## The ledger test

PostgreSQL 15 runs in a Linux 6.1 guest, with its data and log on shards of different controllers. The snapshot is taken under pgbench, as a
checkpoint is requested. In two runs, 507 and 519 commits preceded it and it had 508 and 519, the same ones in the clone and after the rollback.
The emulated guest made about 40 commits per second, too few to race with the barrier, so `test_snapshots.py` and the simulator use chains of
dependent writes for that.

## Mistakes

- The first rollback and grant edits scanned the table once per name. By estimate, 8,192 names would have held the control thread for
  about the failure timeout. They now scan once.
- The first version had no bound on ancestor branches, so a snapshot and a rollback each minute would have filled the catalog in months.
