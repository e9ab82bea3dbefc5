# A drive behind a slow link reports deleted strips as unrecoverable

- **Found by** an independent model tester of the fixes to strips. Open; no fix was tried.
- **Symptom.** With 8 Mbit/s to one drive and 25 MB/s of overwrites, the drive logged `cannot repair strip` for 1 or 2 deleted strips in 40 s, and
  counted them for `VdarrayStripUnrecoverable`. It also uploaded deleted objects again. No data is lost.
- **Cause, by reading.** Live sets share a connection with strips, so the drive takes deleted segments for live. The owner keeps counting the
  drive as synchronized while a live set is overdue.
- **Test.** `slow_link_delays_live_sets.py`, an expected failure.
