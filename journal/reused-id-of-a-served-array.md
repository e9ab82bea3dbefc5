# One unused drive gave a new array the id of one that had served

**Found by** an independent model tester of the operator's tools. `array restore` or `array create` took over that
array's prefix, and deleted its strips.

**Cause.** A drive that left before its array's first start has a root and no view, like one of an interrupted command.

**Fix.** Before an id is reused, the bucket must show no strip and no root copy with a view under it. Only a whole first
drive group selects the source of a repeated restore.

**Cost.** A few requests when a command is repeated.

**Test.** `tests/reproductions/restore/unused_drive_makes_restore_reuse_array_id.py`,
`tests/reproductions/restore/unused_drive_makes_create_reuse_array_id.py`.
