# After a revert, a backup restored the discarded history

- **Found by** an independent model tester of restore.
- **Symptom.** A backup had received holds and root copies before a revert to snapshots, and a verified hold after it. `array restore`, also
  with `--hold nightly`, returned the discarded data without a warning.
- **Cause.** The new hold had a lower id and lower versions than the discarded catalog copy, like a released hold.
- **Fix.** Both commands refuse if such a hold has a later time than the catalog's copy, which neither lists it nor has its drive processes.
- **Cost.** One history can cause that refusal if a clock was set back and most drives restarted. `--hold NAME@TIME` then works. The detection
  needs clocks that order the two histories correctly.
- **Tests.** `restore/backup_prefers_reverted_history.py`, also with `--name`.
- **Failed attempts.** None.
