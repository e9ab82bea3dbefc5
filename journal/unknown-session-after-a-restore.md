# An NBD client without a stored session reconnected after a restore

**Found by** an independent model tester, as the rest of [an earlier fix](surviving-hosts-after-a-restore.md). A restore from a copy of the bucket
knows only the sessions of that copy's time. A client that started later reconnected, and wrote its cached data.

**Fix.** `--replace-source` gives each host that has an address one outdated session of the unknown export `*`. It refuses all volumes until
`host clear-sessions HOST`. One session per grant would not fit for 20 hypervisors with 1,000 volumes.

**Cost.** Hosts without an earlier client need that command too.

**Test.** `RestoredCredentialsTest.SurvivingNbdClientCannotReconnectToAReplacement`.

**What remains.** Unrestricted loopback clients, a catalog without room for these sessions, and NVMe hosts at feature version 1, whose format
has no namespace ids (`NvmeAccessTest.NamespaceIdStaysUntilTheUpgradeIsFinalized`). None of these options for the last was built:

| Option | Why not |
|---|---|
| The restore finalizes the upgrade | It cannot be undone, and a 0.6 CSI plugin would look for the wrong namespaces. |
| The restore revokes the grants | An orchestrator does not repeat an attachment, and the next grant has the old id again. |
| Hide the namespaces from each host's first scan | Version 1 cannot store that the scan has happened, so each controller restart would remove live devices. |
