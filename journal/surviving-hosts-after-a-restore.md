# A surviving host reconnected to a restored array

- **Found by** a model that reviewed the recovery procedure. After `--replace-source`, a host with later data in its cache corrupts the volume.
- **Cause.** The restored array had the same grants, so the host's sessions were still current.
- **Fix.** Each grant begins anew, and the sessions are those of the newest catalog. An NBD host that had not disconnected is refused until
  `host clear-sessions`.
  From feature version 2, each grant also gets a new NVMe namespace id, after the gap in ids. So does every later grant of a restored
  volume: it can repeat a grant from after the restore point, and a path that is down keeps its device. That costs 1 byte per volume.
- **Rejected.** Withholding the grants of NVMe hosts would stop the hosts that did restart. Another EUI-64 acts only once Linux has scanned the
  namespace, and it sends its queued writes before that. Renewing only the grants that the newest catalog records missed those of a purged volume,
  as an independent model tester showed, and those that a lagging replica lacks.
- **Tests.** `RestoredCredentialsTest.SurvivingNbdClient*`, `NoGrantOfAReplacement*`, `GrantThatBeganAndEnded*` and `GrantOfAVolumeThatWasPurged*`.
- **Limit.** A session that no copy of the catalog has is not refused. Nor is a loopback client, which has no grant.
