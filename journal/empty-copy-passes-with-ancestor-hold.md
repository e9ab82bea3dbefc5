# `verify --bucket-only --hold nightly` passes a backup that has no object of the production array

- Script: empty_copy_passes_with_ancestor_hold.py; `--drill` is a second trigger.
- Trigger: the production array is a promoted drill, or two restores away from the last array that was backed up, and
  its first copy transfers nothing. One user and host, so this is not the known issue. `NAME@TIME` avoids it.
- Cause: `record_hold` (src/cli/hold_commands.cpp) records only the array and its direct source, and no drill's source.
  `check_is_last_hold` compares the ancestor's old hold with the ancestor's old record.
- Found by an independent model tester of restore. Open: no fix has been tried. The script is an expected failure.
