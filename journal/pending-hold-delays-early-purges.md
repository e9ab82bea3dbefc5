# A pending hold stopped the early purge of other volumes

- **Found by** an independent model tester, after holds [took hours again](hold-with-corrupt-objects-again.md).
- **Symptom.** One volume was deleted before a hold, and another purged while the hold was pending. The pool then filled, and every write waited until
  the hold was active, although a purge of the first volume would have freed enough.
- **Cause.** `select_volumes_to_purge` counted each purged volume as space that is about to be free. A pending hold keeps it.
- **Fix.** Such a volume counts only against the purge of volumes that a pending hold keeps too.
- **Test.** `EarlyPurgeTest.VolumeThatAPendingHoldKeepsDelaysOnlyThePurgeOfOtherKeptVolumes`.
- **Cost.** None.
- **Not changed.** If only kept volumes can free the space, writes wait until the hold is active or released. The hold needs those volumes if a takeover
  makes it start again, so dropping them would require failing the hold. [A later fix](full-array-waited-for-a-hold.md) shortens that wait.
