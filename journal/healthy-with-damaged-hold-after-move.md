# After a shard has moved, `status` is briefly `healthy` although a hold has lost objects

- Script: restore/healthy_with_damaged_hold_after_move.py.
- Result: `status --wait-until-healthy` exits with 0 after a drain and resume. `status` is `degraded` again a few seconds later.
- Cause: `ShardHolds::Entry::is_damaged` starts false at each new owner, and `status` shows nothing until the first audit has ended.
- Found by an independent model tester of the operator's tools. Open: no fix has been tried. The script is an expected failure.
