# A surviving host reconnected to a restored array

- **Found by** a model that reviewed the recovery procedure. After `--replace-source`, a host with later data in its cache corrupts the volume.
- **Cause.** The restored array had the same grants, so the host's sessions were still current.
- **Fix.** Each grant begins anew, and the sessions are those of the newest catalog. An NBD host that had not disconnected is refused until
  `host clear-sessions`.
- **Test.** `RestoredCredentialsTest.SurvivingNbdClientCannotReconnectToAReplacement`.
- **Limit.** A session that no copy of the catalog has is not refused. Nor is a loopback client, which has no grant.
