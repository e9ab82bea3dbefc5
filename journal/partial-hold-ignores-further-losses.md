# A partial shard ignores further losses while its hold is pending (open)

- **Found by** an independent model tester of holds, as a lead, and confirmed on real processes.
- **Symptom.** A shard with a lost segment took a hold, and the bucket then lost its other held strips. The hold became `partial` without being taken
  again. `array hold` exits with 1 for every partial hold, and `verify --bucket-only --hold` names the volume.
- **Cause.** A partial shard always reports its hold as damaged, so the leader ignores that report. Otherwise it would restart the hold forever.
- **Not fixed.** The audit would have to know which segments were already lost when the root was chosen. `HeldRoot` stores only `is_partial`, so a
  complete fix changes a stored format. A list in memory, which was not built, would cover neither a takeover nor a lost footer, after which no audit runs.
- **Test.** `partial_hold_ignores_further_loss.py` is an expected failure. It showed the bug in 3 of 3 runs, and its control passes.
