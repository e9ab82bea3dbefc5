# A restore revived removed hosts and retired keys

- **Found by** two independent model testers. After a restore of a hold, a removed host authenticated with its old secret. If the key file still
  had the old key, the array returned to it, and hosts with later secrets were locked out under `healthy`.
- **Cause.** Secrets, tokens and keys each had their own rule for the later catalogs.
- **Fix.** One catalog is selected as current, and the restored array gets its hosts, secrets, tokens and key. Without that key the restore
  refuses, unless `--accept-retired-key` is given.
- **A second restore.** The current catalog can be that of an earlier replacement of the source. Catalog versions of two arrays cannot be
  compared, and the source can have run again. So each replacement records the versions that it superseded. Without such a record, arrays that
  differ need `--credentials-from`.
- **Rejected.** Only removing what a later catalog lacks: a replacement from an old hold lacks the hosts that were added since, and a second
  restore would take them for removed. They are therefore carried over without grants. Ordering the arrays by time would depend on clocks.
- **Tests.** `RestoredCredentialsTest`.
