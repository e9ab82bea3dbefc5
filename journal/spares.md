# Spares

**Problem.** A dead drive waited for a person, and used half of its drive group's failure budget meanwhile.

| Decision | Options | Choice |
|---|---|---|
| When the slot changes | At the timeout, as a manual replacement does; or after every shard has vacated it | After. With the rule removed, a paused drive, a stalled flush and two logs lost in a power cut leave the shard offline, although 5 logs are intact. The cost is that nothing is replaced during a bucket outage. |
| Telling a replaced drive from a moved one | By name; or by a generation in the catalog and the superblock | The generation, because drives can be renamed and names return as spares. With the rule removed, the returning drive displaces its successor as soon as that is down. |
| Finding the array at a cold start | Rewrite the configuration file; probe every spare; or use the announcements that drives already send | Announcements, which need no new message or connection. |
| Changing a node's role | Rebuild the services of two threads in place; or store the slot and `execve` | `execve`. Nodes are crash-only, and it keeps the process id for systemd and `cluster.json`. |
| The list of spares | In the catalog; or the file plus announcements | The latter, so adding a spare needs no command. |

**Measured.** A `dev` array on 4 shared CPUs, under 1,000 checked requests/s, with `drive.spare_timeout=1s` and about 11 MiB stored, was
healthy again 2.6 s after a drive was killed, and 2.9 s after a log file was deleted (one run each). Refill dominates at real sizes, and is unchanged.

**What failed.** The directed tests passed at once. The random schedule failed 4 of its first 307 seeds. The three that were traced had a power cut
right after an assignment, with two logs lost as well:

- The first version took a slot's holder from the drives' catalogs only if 4 agreed. With two vacant slots and two lost logs, only 3 have the
  committed catalog, and the spare was still blank (seed 58). The highest root decides now, as in the takeover itself.
- That query ran beside the election, on the guess that membership makes a replaced drive harmless. It protects the data, but the
  takeover filled a vacant slot with the replaced drive, and the catalog then disconnected it. That left 3 members for good (seeds 106 and 148).
  The query now precedes the takeover. It runs only in a controller that has no catalog, or whose catalog has an eviction, so an ordinary failover does not pay for it.
- A query before the takeover is not enough. It can reach 5 drives that lack the newest catalog, and is skipped if the controller knows no spare.
  Both cases had not recovered after 30 s in directed tests. The query is now repeated after the fence, in the catalog's restart check, which every
  takeover that fills a vacant slot passes through. Generations in the fence replies would also work, but change a message, and make the log layer decode the catalog.
- A controller without a catalog, or with an outdated one, sent a replaced drive that had become a spare back to its old slot, which reformats and restarts it.
  Such a spare now gets a slot only from a controller with a role, or, with a generation above 0, from one that reaches the array and has no active peer.
