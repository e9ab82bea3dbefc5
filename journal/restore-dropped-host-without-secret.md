# A restore dropped the grants of a host whose last secret was removed

- **Found by** an independent model tester, as a regression of the rule that a restore revives no removed host.
- **Cause.** A host without its former secret and one of its grants looked like another machine under the same name.
- **Fix.** From feature version 2, the catalog records that a host's last secret was removed.
- **Cost.** One byte of the catalog per host. A removal before the finalization is not recorded.
- **Test.** `RestoredCredentialsTest.HostWhoseLastSecretWasRemovedKeepsItsGrants`.
