# A drive behind a slow link reported deleted strips as unrecoverable

- **Found by** an independent model tester of the fixes to strips.
- **Symptom.** With 8 Mbit/s to one drive and 25 MB/s of overwrites, the drive logged `cannot repair strip` for 1 or 2 deleted strips in 40 s, and
  counted them for `VdarrayStripUnrecoverable`. It also uploaded deleted objects again. No data was lost.
- **Cause.** Live sets share a connection with strips, so the drive took deleted segments for live. Four failed repairs take about 2 s, which is
  less than that delay.
- **Fix.** The log line and the counter also wait for two updates that continue the shard's stream after the first failure. An owner sends one
  only after the drive's reply, so the second is newer than the failure. Without updates, the first attempt after 1 minute reports the loss.
- **Cost.** By calculation, a real loss is logged up to about 1 s later, or after 60 to 80 s without an owner. `status` shows it as early as before.
- **Not changed.** Until the live set arrives, `status` counts the strip as lost, and the drive can upload deleted objects, which a sweep removes.
  A connection of its own for live sets would shorten both, and was not tried.
- **Tests.** `StaleLiveSetTest`, whose first test fails without the fix and whose second checks the bound. `slow_link_delays_live_sets.py` showed
  the bug in 2 of 3 runs before, and in 0 of 12 after.
