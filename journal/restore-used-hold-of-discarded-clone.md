# A restore returned the data of a discarded clone's hold

**Found by** an independent model tester of the operator's tools.

**Symptom.** A clone created a hold, and was discarded as documented. The array's next hold became active and verified, but restored the
clone's data, with or without `--hold`. For 30 s after the array's start, a restore did so without any new hold.

| Cause | Fix |
|---|---|
| Both histories used one hold id, and a restore reads the last key under its prefix. | An owner lists the prefix before it takes a hold. If that has a catalog, or a later epoch of the shard, the leader gives the hold a new id. The leader also does so for a catalog of a later epoch. |
| The catalog's copy renamed any held catalog with that id. | Two qualified names under one id, in any catalog of either bucket, make both holds unusable. |
| A hold counted as the array's if its time was later than the catalog's last commit. | `classify_hold` compares ids, versions and the boot ids of the drives. If they leave the history open, a restore warns, or refuses if the times contradict the versions. |
| `--hold NAME` took the highest id. | It refuses if that hold has diverged from the root copies, or if its history is unknown and its time contradicts its order. |

**Cost.** One listing per shard and hold. A backup that has received a hold, but no root copy since most drives restarted, gives a warning.
After a clock error it needs `--hold`: apart from their times, its objects are like those that a discarded clone leaves.

**Limits.** For the same reason, a clone whose clock was ahead causes only that warning, until the array's catalog
has reached the version or the id of its hold. A clone of running processes keeps their boot ids (no test). If only a backup has the discarded hold, and either hold of
that id lacks its catalog there and is in no other catalog, the collision is seen only if its roots have a later view than the
other hold's catalog.

**Tests.** `restore/hold_restores_data_of_discarded_clone.py` with its two variants, and `DiscardedCloneTest`.

**Not chosen.** Random or time-based hold ids would also prevent collisions in a backup. Several fault tests deny a prefix by the next hold's
id, and would all have had to change.

**Failed attempts.** Refusing every hold of unknown history also refused an ordinary backup after a restart, in
`test_a_restore_refuses_older_root_copies_if_a_later_held_root_is_corrupt`.
Reading each held catalog once by its key made one false 404 hide a hold, which
`NoSingleFaultyGetChangesTheResultOfAnInspection` showed.
