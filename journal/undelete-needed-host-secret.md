# `volume undelete` was refused for a host without a required secret

- **Found by** an independent model tester, as a regression of the default that requires secrets.
- **Cause.** An undeletion begins each grant anew, and that ran the check for a new grant.
- **Fix.** `restart_grants` omits the check, since the host keeps its other grants too. A restore uses it as well.
- **Cost.** None.
- **Test.** `VolumeDeletionTest.UndeleteKeepsTheGrantOfAHostWithoutARequiredSecret`.
